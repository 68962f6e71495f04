"""The ACL of a local file that `cp` replaces."""

import os
import struct
import subprocess

import pytest
from local_cluster import BINARY

ACCESS_ACL, DEFAULT_ACL = "system.posix_acl_access", "system.posix_acl_default"
ACL_ENTRIES = ((1, 6, -1), (2, 4, 1234), (4, 0, -1), (16, 4, -1), (32, 0, -1))  # As after `setfacl -m u:1234:r`.
ACL = struct.pack("<I", 2) + b"".join(struct.pack("<HHi", *entry) for entry in ACL_ENTRIES)


@pytest.mark.skipif(not hasattr(os, "setxattr"), reason="the test sets a Linux ACL")
@pytest.mark.parametrize("attribute", [ACCESS_ACL, DEFAULT_ACL])
def test_download_keeps_the_acl_of_the_replaced_file(client, directory, tmp_path, attribute):
    (output := tmp_path / "token").touch()
    output.chmod(0o640)
    try:
        os.setxattr(output if attribute == ACCESS_ACL else tmp_path, attribute, ACL)
    except OSError as error:
        pytest.skip(f"tmp_path cannot have this ACL: {error}")
    client.write(directory + "/token", b"secret")
    subprocess.run([BINARY, "cp", f"s3://{directory}/token", output], capture_output=True, timeout=120, check=True)
    acl = os.getxattr(output, ACCESS_ACL) if ACCESS_ACL in os.listxattr(output) else None
    assert (acl, output.stat().st_mode & 0o777) == (ACL if attribute == ACCESS_ACL else None, 0o640)
