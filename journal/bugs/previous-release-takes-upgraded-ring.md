# A worker of 0.2.0 takes the ring of an upgraded cluster

**Found by** the tester of the coherence fixes. It is new with protocol version 6.

**How it showed.** Three upgraded workers were down, and a forgotten worker of 0.2.0 started 5 s before them. A minute later it was the only member. The others
logged "none answers this worker: check --advertise-host, the TLS settings and the network". A rolling update logs the same, and not "runs an earlier release". No read was wrong.

**Cause.** `rpc.FormatVersion` was raised and `ring.FormatVersion` was not. So 0.2.0 accepts the new ring document, and `checkFormat` does not recognize the old one.

**Open.** `TestKnownIssuePreviousReleaseHasTheSameRingFormat` shows it. `TestUpgrade` fails with 0.2.0 for this reason, and also because it expects protocol version 2 of the earlier release.
