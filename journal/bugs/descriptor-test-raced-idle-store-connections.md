# The test of excess connections failed if it took over 4 s

**Found by** a run of CI on busy cores.

**How it showed.** `TestDescriptorLimit/ExcessConnections` expected most of 400 S3 connections to get 503, and 365 got 403.

**Cause.** The test, not the worker. It uses up the clients' descriptors first. 4 s after its start, the worker closes the store connections of its probes, and rightly admits clients to those descriptors.
The test's requests are unsigned, so the worker closes their connections once they have their share, and every later request gets the same descriptor.

**Fix.** After an admitted request, the test uses up the free descriptors again. Its assertions are unchanged. With a pause of 6 s before the S3 requests, the old test failed 3 of 3 runs, and the new one none.
