# One client's HEAD made a worker discard valid credentials

**Found by** the tester of the contracts with S3. With temporary credentials and a failing STS, one HEAD that got status 400 stopped a worker whose credentials had an hour left.

**Cause.** The response to a HEAD has no error code, so every 400 counted as an expired token. S3 also sends it for an SSE-C object, or a key that is not UTF-8.

**Fix.** Such a 400 was already followed by a HEAD in the control prefix, to tell a denial from rejected credentials. Now only a 400 for a control request proves an expiry. The first HEAD's retry then has new credentials.

**Tests.** `TestBadRequestForOneObjectKeepsTheCredentials` failed without the fix. `TestBadRequestForTheDenialCheckRenewsTheCredentials` passes on both sides, and guards the renewal. In the tester's script, 90 of 90 reads now succeed, and STS gets no request.

**Cost.** By reading, the renewal of an expired token starts one round trip later. **Not done:** the tester also suggested renewing in the background, which would cover a failure of STS in the credentials' last minute.
