import os

import pyarrow
import pyarrow.compute
import pyarrow.dataset
import pyarrow.fs

root = os.environ["RINGCACHE_BUCKET"] + "/pyarrow"
writer, reader = (
    pyarrow.fs.S3FileSystem(endpoint_override=os.environ[name], tls_ca_file_path=os.environ["SSL_CERT_FILE"])
    for name in ["AWS_ENDPOINT_URL", "SECOND_ENDPOINT_URL"]
)


def write_dataset(values):
    table = pyarrow.table({"day": [value % 8 for value in values], "value": values})
    pyarrow.dataset.write_dataset(
        table, root, filesystem=writer, format="parquet", partitioning=["day"], partitioning_flavor="hive",
        max_rows_per_group=5000, existing_data_behavior="delete_matching",
    )


def sum_partition(day):
    dataset = pyarrow.dataset.dataset(root, filesystem=reader, partitioning="hive")
    return pyarrow.compute.sum(dataset.to_table(columns=["value"], filter=pyarrow.dataset.field("day") == day)["value"]).as_py()


write_dataset(range(400_000))
assert sum_partition(3) == sum(range(3, 400_000, 8))
write_dataset([3, 11])
assert (sum_partition(3), sum_partition(4)) == (14, sum(range(4, 400_000, 8)))

writer.move(root + "/day=3/part-0.parquet", root + "/day=3/moved.parquet")
assert [info.base_name for info in reader.get_file_info(pyarrow.fs.FileSelector(root + "/day=3"))] == ["moved.parquet"]
writer.delete_dir(root)
assert reader.get_file_info(root).type == pyarrow.fs.FileType.NotFound
