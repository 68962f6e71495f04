"""Reads a partly cached file with $READER after a direct overwrite."""

import io
import os
import pathlib
import random
import re
import subprocess
import time

import boto3
import pyarrow
import pyarrow.fs
import pyarrow.parquet

bucket, endpoint = os.environ["RINGCACHE_BUCKET"], os.environ["AWS_ENDPOINT_URL"]
os.environ["AWS_ALLOW_HTTP"] = "true"
cache, store = boto3.client("s3"), boto3.client("s3", endpoint_url=os.environ["RINGCACHE_STORE_ENDPOINT"])
filesystem = pyarrow.fs.S3FileSystem(endpoint_override=endpoint)


def write_directly(key, seed, row_count):
    content = pyarrow.py_buffer(random.Random(seed).randbytes(8 * row_count))
    column = pyarrow.Array.from_buffers(pyarrow.int64(), row_count, [None, content])
    table, output = pyarrow.table({"first": column, "second": column}), io.BytesIO()
    pyarrow.parquet.write_table(table, output, row_group_size=300_000, compression="none", use_dictionary=False)
    store.put_object(Bucket=bucket, Key=key, Body=output.getvalue())
    return table


def read_with_pyarrow(key):
    return pyarrow.parquet.read_table(f"{bucket}/{key}", filesystem=filesystem)


def read_with_polars(key):
    import polars

    return polars.scan_parquet(f"s3://{bucket}/{key}").collect().to_arrow()


def read_with_s5cmd(key, *options):
    command = ["s5cmd", "--endpoint-url", endpoint, "cp", *options, f"s3://{bucket}/{key}", "."]
    result = subprocess.run(command, capture_output=True, text=True)
    if result.returncode != 0:
        raise OSError(result.stderr)
    return pyarrow.parquet.read_table("part.parquet")


def get_directory(key):
    return f"{pathlib.PurePosixPath(key).parent}/"


read_table = {
    "pyarrow": read_with_pyarrow,
    "pyarrow_directory": lambda key: read_with_pyarrow(get_directory(key)),
    "polars": read_with_polars,
    "polars_directory": lambda key: read_with_polars(get_directory(key)),
    "s5cmd": lambda key: read_with_s5cmd(key, "--part-size", "5"),
    "s5cmd_wildcard": lambda key: read_with_s5cmd(get_directory(key) + "*"),
}[os.environ["READER"]]


def cache_ranges(key):
    for cached_range in ["bytes=0-6000000", "bytes=-500000"]:
        cache.get_object(Bucket=bucket, Key=key, Range=cached_range)["Body"].read()


def cache_listings(key):
    for delimiter in ["", "/"]:
        cache.list_objects_v2(Bucket=bucket, Prefix=get_directory(key), Delimiter=delimiter)


# The file has 36 MB. Its next version is as long or longer. A listing after the ranges can end their cached attributes.
cases = {
    f"{os.environ['PREFIX']}/{index}/part.parquet": case
    for index, case in enumerate(
        [
            (2_250_000, [cache_ranges, cache_listings]),
            (2_300_000, [cache_ranges, cache_listings]),
            (2_300_000, [cache_listings, cache_ranges]),
        ]
    )
}
for key in cases:
    write_directly(key, 1, 2_250_000)
time.sleep(3)  # The attributes of a younger object are not final.
for key, (row_count, steps) in cases.items():
    for step in steps:
        step(key)
    expected = write_directly(key, 2, row_count)
    try:
        actual = read_table(key)
    except Exception as error:
        assert re.search(r"status (code: )?412", str(error)), f"the first attempt raised {error!r}, expected status 412"
        print(f"the first attempt on {key} was refused")
        actual = read_table(key)
    assert actual.equals(expected), f"{key} was read with other values than those of its new version"
