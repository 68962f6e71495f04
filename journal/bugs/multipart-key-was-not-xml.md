# Multipart uploads failed for keys that are not XML text

**Found by** the testers of the data path and of the S3 endpoint. A key with a control character or invalid UTF-8 got 500, and each attempt
left an upload in the store.

**Cause.** The store repeats the key in its responses, and the SDK's decoder rejects the document.

**Fix.** The store client replaces the repeated key before the SDK decodes the responses of Create, Complete and ListParts.

**Test.** `TestMultipartKeyNeedNotBeXMLText` failed without the fix. Both testers' scripts hold.
