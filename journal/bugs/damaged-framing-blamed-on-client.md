# A correct upload got 400 if its encoding was damaged on the way to the store

**Found by** the tester of the write path, as a lead.

**How it showed.** One changed bit in a chunk's header or in the trailer made the store answer `IncompleteBody`, `MalformedTrailerError` or the like. The worker passed that on, and no client retries a 400.

**Cause.** Only a wrong checksum counted as damage in transit.

**Fix.** A rejection of the length or the encoding gives 503, unless the client's own body has failed. The codes are those with which the emulator, versitygw and MinIO answered 17 changed bits and 4 cuts, in a PUT and in a part.
None of them stored wrong bytes. The store's client does not convert them itself, because the probe would then retry on every store that cannot decode trailers.

**Test.** `TestDamagedFramingIsNotTheClientsError` fails without the fix.

**A bug of MinIO.** MinIO 2025-01-20 did not answer within 3 s if the connection ended 4 or 20 bytes before the end of the trailer, and after such a conditional PUT, neither did a GET of the key. That needs no worker: it was sent to MinIO itself.
A worker sends MinIO no PUT with a trailer, only parts. It writes the trailer in one piece, fails an attempt without progress after 30 s, and a later part of the same number got an answer.
The tester of histories then cut a part there with a proxy, and MinIO grew by 65 to 100 MiB/s without end. That stays open (`TestKnownIssuePartsSendTrailersToMinIO`). The connection has to end within about 40 bytes of a part of megabytes, and a worker
itself ends a stream only inside its data. Spooling every part for MinIO was rejected on paper: [pyarrow's uploads to a slow store](slow-store-timed-out-upload.md) would fail again without any fault.
