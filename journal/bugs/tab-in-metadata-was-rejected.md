# A tab in a metadata value got 403

**Found by** the tester of the S3 endpoint.

**Cause.** botocore signs a space for a tab, and the Go SDK signs the tab. The verifier, which the emulator shares, accepted only the first, so
it rejected the worker's own request.

**Fix.** It accepts both. A wrong signature costs a second hash. A store that accepts only botocore's form would still reject the write.

**Test.** `TestMetadataWithTabIsAccepted` failed without the fix. The tester's script holds.
