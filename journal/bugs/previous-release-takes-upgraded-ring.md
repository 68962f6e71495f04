# A worker of 0.2.0 takes the ring of an upgraded cluster

**Found by** the tester of the coherence fixes. It is new with protocol version 6.

**How it showed.** Three upgraded workers were down, and a forgotten worker of 0.2.0 started 5 s before them. A minute later it was the only member. The others
logged "none answers this worker: check --advertise-host, the TLS settings and the network". A rolling update logs the same, and not "runs an earlier release". No read was wrong.

**Cause.** `rpc.FormatVersion` was raised and `ring.FormatVersion` was not. So 0.2.0 accepts the new ring document, and `checkFormat` does not recognize the old one.

**Fix.** The ring format is 7. `TestUpgrade` now takes the earlier protocol version from that release's ring format, and passes with 0.2.0. It had only been edited for the new
version number, and nobody had run it, since it is skipped without `-previous-binary`.

**Tests.** `TestPreviousFormatIsAcceptedOnceItsWorkersHaveStopped` has a worker of 0.2.0, and `TestRingFormatChangesWithTheProtocol` fails if the protocol version is raised alone.
A worker of 0.2.0 wrote `ring-format-6.json`.

**Cost.** A rollback must delete `ring.json`.
