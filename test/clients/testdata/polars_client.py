import os

import polars

root = f"s3://{os.environ['RINGCACHE_BUCKET']}/polars"
os.environ["AWS_ALLOW_HTTP"] = "true"

for day in range(4):
    polars.DataFrame({"value": range(day, 400_000, 4)}).write_parquet(f"{root}/day={day}/part.parquet", row_group_size=10_000)
frame = polars.scan_parquet(root + "/", hive_partitioning=True, storage_options={"aws_endpoint_url": os.environ["SECOND_ENDPOINT_URL"]})
assert frame.filter(polars.col("day") == 3).select(polars.sum("value")).collect().item() == sum(range(3, 400_000, 4))
assert frame.select(polars.len()).collect().item() == 400_000
