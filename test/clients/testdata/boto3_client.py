import io
import os
import unittest
import urllib.request

import boto3
from botocore.config import Config
from botocore.exceptions import ClientError

BUCKET = os.environ["RINGCACHE_BUCKET"]
NO_RETRIES = Config(retries={"total_max_attempts": 1})
writer = boto3.client("s3", config=NO_RETRIES)
reader = boto3.client("s3", config=NO_RETRIES, endpoint_url=os.environ["SECOND_ENDPOINT_URL"])


def read_object(key, **arguments):
    return reader.get_object(Bucket=BUCKET, Key=key, **arguments)["Body"].read()


class Boto3Test(unittest.TestCase):
    def assert_error(self, code, function, **arguments):
        with self.assertRaises(ClientError) as caught:
            function(Bucket=BUCKET, **arguments)
        self.assertEqual(caught.exception.response["Error"]["Code"], code)

    def test_keys_are_opaque(self):
        keys = sorted("boto3/keys/" + name for name in ["a//b", "a/../b", "a/", "a", "+ %2F", "<&>\r\n", "é", "."])
        for key in keys:
            writer.put_object(Bucket=BUCKET, Key=key, Body=key.encode())
            self.assertEqual(read_object(key), key.encode())
        for operation in ["list_objects", "list_objects_v2"]:
            pages = reader.get_paginator(operation).paginate(Bucket=BUCKET, Prefix="boto3/keys/", PaginationConfig={"PageSize": 3})
            self.assertEqual([entry["Key"] for entry in pages.search("Contents[]")], keys)
        result = writer.delete_objects(Bucket=BUCKET, Delete={"Objects": [{"Key": key} for key in keys]})
        self.assertEqual([entry["Key"] for entry in result["Deleted"]], keys)
        self.assertEqual(reader.list_objects_v2(Bucket=BUCKET, Prefix="boto3/keys/")["KeyCount"], 0)

    def test_checksum_mismatch_stores_nothing(self):
        for algorithm in ["CRC32", "SHA1", "SHA256"]:
            key = "boto3/checksum/" + algorithm
            checksum = writer.put_object(Bucket=BUCKET, Key=key, Body=b"first", ChecksumAlgorithm=algorithm)["Checksum" + algorithm]
            self.assert_error("BadDigest", writer.put_object, Key=key, Body=b"other" * 500_000, **{"Checksum" + algorithm: checksum})
            self.assertEqual(read_object(key), b"first")

    def test_conditions_and_attributes(self):
        key = "boto3/conditional"
        etag = writer.put_object(Bucket=BUCKET, Key=key, Body=b"", IfNoneMatch="*")["ETag"]
        self.assert_error("PreconditionFailed", writer.put_object, Key=key, Body=b"x", IfNoneMatch="*")
        writer.put_object(Bucket=BUCKET, Key=key, Body=b"second", IfMatch=etag, ContentType="text/csv", Metadata={"a": "b  c"})
        self.assert_error("PreconditionFailed", reader.get_object, Key=key, IfMatch=etag)
        self.assert_error("InvalidRange", reader.get_object, Key=key, Range="bytes=6-")
        head = reader.head_object(Bucket=BUCKET, Key=key)
        self.assertEqual((head["ContentType"], head["Metadata"], head.get("ContentEncoding")), ("text/csv", {"a": "b  c"}, None))
        self.assertEqual(read_object(key, Range="bytes=-3"), b"ond")

    def test_managed_upload_and_copy(self):
        content, downloaded = os.urandom(17_000_000), io.BytesIO()
        writer.upload_fileobj(io.BytesIO(content), BUCKET, "boto3/large")
        writer.copy({"Bucket": BUCKET, "Key": "boto3/large"}, BUCKET, "boto3/large copy")
        reader.download_fileobj(BUCKET, "boto3/large copy", downloaded)
        self.assertTrue(downloaded.getvalue() == content)

    def test_pending_upload(self):
        key = "boto3/pending"
        upload = {"Key": key, "UploadId": writer.create_multipart_upload(Bucket=BUCKET, Key=key)["UploadId"]}
        etags = [writer.upload_part(Bucket=BUCKET, PartNumber=number, Body=bytes(number), **upload)["ETag"] for number in [1, 2]]
        pages = reader.get_paginator("list_parts").paginate(Bucket=BUCKET, PaginationConfig={"PageSize": 1}, **upload)
        self.assertEqual(list(pages.search("Parts[].ETag")), etags)
        self.assertEqual([entry["UploadId"] for entry in reader.list_multipart_uploads(Bucket=BUCKET, Prefix=key)["Uploads"]], [upload["UploadId"]])
        parts = {"Parts": [{"PartNumber": 2, "ETag": etags[1]}]}
        self.assert_error("InvalidRequest", writer.complete_multipart_upload, MultipartUpload=parts, MpuObjectSize=3, **upload)
        writer.abort_multipart_upload(Bucket=BUCKET, **upload)
        self.assert_error("NoSuchUpload", reader.list_parts, **upload)

    def test_declared_upload_size(self):
        upload = {"Bucket": BUCKET, "Key": "boto3/declared size"}
        upload["UploadId"] = writer.create_multipart_upload(**upload)["UploadId"]
        parts = {"Parts": [{"PartNumber": 1, "ETag": writer.upload_part(PartNumber=1, Body=b"text", **upload)["ETag"]}]}
        writer.complete_multipart_upload(MultipartUpload=parts, MpuObjectSize=4, **upload)
        self.assertEqual(read_object(upload["Key"]), b"text")

    def test_presigned_urls(self):
        for version in ["s3", "s3v4"]:
            presign = boto3.client("s3", config=Config(signature_version=version)).generate_presigned_url
            target = {"Bucket": BUCKET, "Key": "boto3/presigned +=é/" + version}
            url = presign("put_object", {**target, "ContentType": "a/b", "Metadata": {"a": "b"}})
            urllib.request.urlopen(urllib.request.Request(url, b"text", {"Content-Type": "a/b", "x-amz-meta-a": "b"}, method="PUT")).close()
            with urllib.request.urlopen(presign("get_object", {**target, "ResponseContentDisposition": 'inline; filename="a b"'})) as response:
                self.assertEqual(response.read(), b"text")
                self.assertEqual((response.headers["x-amz-meta-a"], response.headers["Content-Disposition"]), ("b", 'inline; filename="a b"'))
            with urllib.request.urlopen(presign("list_objects", {"Bucket": BUCKET, "Prefix": target["Key"]})) as response:
                self.assertIn(b"<Size>4</Size>", response.read())


unittest.main()
