"""Open bugs of patterns, overwritten directories and replaced local files. Each has a file in journal/bugs/."""

import contextlib
import os
import struct
import subprocess

import duckdb
import pytest
from local_cluster import BINARY

import ringcache

ACL_ATTRIBUTE = "system.posix_acl_access"


@pytest.mark.xfail(reason="journal/bugs/duckdb-overwrite-with-slash-keeps-old-files.md", raises=AssertionError)
def test_duckdb_overwrite_with_trailing_slash_removes_old_files_or_fails(file_system, directory):
    file_system.pipe(old_path := directory + "/data_1.csv", b"id\n-1\n")
    with duckdb.connect(config={"autoinstall_known_extensions": False, "autoload_known_extensions": False}) as opened:
        opened.register_filesystem(file_system)
        with contextlib.suppress(duckdb.Error):
            opened.execute(f"COPY (SELECT 1 AS id) TO 'ringcache://{directory}/' (PER_THREAD_OUTPUT, OVERWRITE)")
            assert not file_system.exists(old_path)


@pytest.mark.xfail(reason="journal/bugs/bucket-pattern-is-refused.md", raises=ringcache.RingcacheError)
def test_pattern_can_match_the_bucket(file_system, directory):
    file_system.pipe(path := directory + "/file", b"data")
    assert file_system.expand_path(path.replace("/", "*/", 1)) == [path]


@pytest.mark.skipif(not hasattr(os, "setxattr"), reason="the test sets a Linux ACL")
@pytest.mark.xfail(reason="journal/bugs/download-drops-acl.md", raises=AssertionError)
def test_download_grants_no_access_that_the_replaced_acl_denied(client, directory, tmp_path):
    (output := tmp_path / "token").touch(0o600)
    entries = ((1, 6, -1), (2, 4, 1234), (4, 0, -1), (16, 4, -1), (32, 0, -1))  # As after `setfacl -m u:1234:r`.
    acl = struct.pack("<I", 2) + b"".join(struct.pack("<HHi", *entry) for entry in entries)
    try:
        os.setxattr(output, ACL_ATTRIBUTE, acl)
    except OSError as error:
        pytest.skip(f"tmp_path cannot have this ACL: {error}")
    client.write(directory + "/token", b"secret")
    subprocess.run([BINARY, "cp", f"s3://{directory}/token", output], capture_output=True, timeout=120, check=True)
    assert ACL_ATTRIBUTE in os.listxattr(output) or output.stat().st_mode & 0o077 == 0
