"""Open bugs of the file system's writes. Each has a file in journal/bugs/."""

import os

import fsspec
import pytest


def mark_known_issue(journal_name, raises=AssertionError):
    return pytest.mark.xfail(reason=f"journal/bugs/{journal_name}.md", raises=raises)


@mark_known_issue("change-keeps-content-metadata")
def test_append_drops_metadata_of_previous_content(cluster, client, file_system, directory):
    path, metadata = directory + "/log", {"owner": "test", "mtime": "1000000000", "md5chksum": "of-previous-content"}
    with client.create(path, attributes={"x-amz-meta-" + name: value for name, value in metadata.items()}) as file:
        file.write(b"first")
    file_system.pipe(path, b"second", mode="append")
    assert metadata.items() & cluster.get_metadata(path)[0]["Metadata"].items() == {("owner", "test")}


@mark_known_issue("transaction-exhausts-descriptors")
@pytest.mark.parametrize(("mode", "size"), [("overwrite", 1 << 20), ("append", 1)])
def test_large_or_spooled_files_of_a_transaction_hold_no_descriptors(directory, mode, size):
    options = {"skip_instance_cache": True, "zone": directory[-8:] + mode}  # A new sidecar has no idle sessions.
    file_system = fsspec.filesystem("ringcache", **options)
    file_system.exists(directory)
    with file_system.transaction:
        initial_count = len(os.listdir("/proc/self/fd"))
        file_system.pipe({f"{directory}/part-{index}": bytes(size) for index in range(20)}, mode=mode)
        added_count = len(os.listdir("/proc/self/fd")) - initial_count
    assert added_count < 10
