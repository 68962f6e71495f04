# `up` with TLS exported `http://` endpoints

**Found by** the tester of the operator's tools.

**Symptom.** With `--worker-flag=--tls-cert=...`, S3 clients that used `cluster.env` could not connect.

**Cause.** The scheme was a constant.

**Fix.** `up` resolves a worker's flags as the worker does, with the environment and the configuration file, and exports `https://` if they have a certificate.
Clients still need their own TLS settings, such as `--tls-ca`.

**Test.** `TestUpWithTLSExportsHTTPSEndpoints` fails without the fix.

**Cost.** None.
