"""Open bugs of the command `cp` and of the file system's transfers. Each has a file in journal/bugs/."""

import resource

import pytest
from local_cluster import list_stored_names

import ringcache


def mark_known_issue(journal_name, raises=AssertionError):
    return pytest.mark.xfail(reason=f"journal/bugs/{journal_name}.md", raises=raises)


@mark_known_issue("old-index-reads-new-version", raises=pytest.fail.Exception)
def test_index_is_outdated_by_own_overwrite(file_system, directory):
    path = directory + "/shard"
    file_system.pipe(path, b"1" * 100 + b"index")
    file_system.cat_file(path, -5)
    file_system.pipe(path, b"2" * 200 + b"index")
    with pytest.raises(ringcache.VersionChangedError):
        file_system.cat_file(path, 10, 20)


@mark_known_issue("old-index-reads-new-version", raises=pytest.fail.Exception)
def test_range_up_to_end_does_not_restart_read_of_header(client, file_system, directory):
    path = directory + "/array"
    client.write(path, b"v1" + b"1" * 100)
    with file_system.open(path) as file:
        file.read(2)
    client.write(path, b"v2" + b"2" * 100)
    with file_system.open(path) as file:
        file.seek(2)
        with pytest.raises(ringcache.VersionChangedError):
            file.read(100)


@mark_known_issue("change-keeps-content-metadata")
def test_append_drops_metadata_of_previous_content(cluster, client, file_system, directory):
    path, metadata = directory + "/log", {"owner": "test", "mtime": "1000000000", "md5chksum": "of-previous-content"}
    with client.create(path, attributes={"x-amz-meta-" + name: value for name, value in metadata.items()}) as file:
        file.write(b"first")
    file_system.pipe(path, b"second", mode="append")
    assert metadata.items() & cluster.get_metadata(path)[0]["Metadata"].items() == {("owner", "test")}


@mark_known_issue("transaction-exhausts-descriptors", raises=OSError)
def test_transaction_has_more_files_than_descriptors(client, file_system, directory):
    file_system.exists(directory)
    limits = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (1024, limits[1]))
    try:
        with file_system.transaction:
            for index in range(1100):
                file_system.pipe(f"{directory}/part-{index}", b"rows")
    finally:
        resource.setrlimit(resource.RLIMIT_NOFILE, limits)
    assert len(list_stored_names(client, directory)) == 1100
