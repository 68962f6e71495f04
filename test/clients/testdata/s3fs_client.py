import os
import unittest

import pyarrow.parquet
import s3fs

root = os.environ["RINGCACHE_BUCKET"] + "/s3fs"
writer = s3fs.S3FileSystem(use_listings_cache=False)
reader = s3fs.S3FileSystem(use_listings_cache=False, endpoint_url=os.environ["SECOND_ENDPOINT_URL"])
content = os.urandom(12_000_000)

assert os.environ["RINGCACHE_BUCKET"] in reader.ls("")
with writer.open(root + "/directory/first", "wb", block_size=5 << 20) as file:
    file.write(content)
writer.mv(root + "/directory/first", root + "/directory/second")
assert reader.find(root) == [root + "/directory/second"]
assert reader.cat(root + "/directory/second") == content
with unittest.TestCase().assertRaises(FileExistsError):
    writer.pipe(root + "/directory/second", b"text", mode="create")

# An open file reads one version or fails.
with reader.open(root + "/directory/second", cache_type="none") as file:
    assert file.read(1000) == content[:1000]
    writer.pipe(root + "/directory/second", content[::-1])
    with unittest.TestCase().assertRaises(s3fs.utils.FileExpired):
        file.read(1000)

table = pyarrow.table({"value": range(1000)})
pyarrow.parquet.write_table(table, root + "/table.parquet", filesystem=writer)
assert pyarrow.parquet.read_table(root + "/table.parquet", filesystem=reader) == table

writer.rm(root, recursive=True)
assert not reader.exists(root)
