"""Two committers append to one table through different workers. Every commit must get its own version."""

import multiprocessing
import os

import deltalake
import pyarrow

COMMIT_COUNT = 10
root = f"s3://{os.environ['RINGCACHE_BUCKET']}/deltalake"
os.environ["AWS_ALLOW_HTTP"] = "true"


def append_values(endpoint, values):
    os.environ["AWS_ENDPOINT_URL"] = endpoint
    properties = deltalake.CommitProperties(max_commit_retries=2 * COMMIT_COUNT)
    for value in values:
        deltalake.write_deltalake(root, pyarrow.table({"value": [value]}), mode="append", commit_properties=properties)


if __name__ == "__main__":
    endpoints = [os.environ["AWS_ENDPOINT_URL"], os.environ["SECOND_ENDPOINT_URL"]]
    append_values(endpoints[0], [0])
    with multiprocessing.get_context("spawn").Pool(2) as pool:
        pool.starmap(append_values, [(endpoint, range(1 + index, 1 + 2 * COMMIT_COUNT, 2)) for index, endpoint in enumerate(endpoints)])
    table = deltalake.DeltaTable(root)
    assert table.version() == 2 * COMMIT_COUNT, table.version()
    rows = deltalake.QueryBuilder().register("data", table).execute("select value from data").read_all()
    assert sorted(pyarrow.table(rows)["value"].to_pylist()) == list(range(1 + 2 * COMMIT_COUNT))
