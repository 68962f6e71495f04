"""A run of `ringcache up`, from the binary in the installed package."""

import base64
import contextlib
import functools
import importlib.resources
import json
import os
import shlex
import subprocess
import time
import urllib.request
import uuid

import boto3
import pytest

import ringcache

BINARY = str(importlib.resources.files("ringcache") / "bin" / "ringcache")
UNLIMITED_STORE = ["--store-latency=0", "--store-list-latency=0", "--store-bandwidth=0", "--store-request-rate=0"]
METADATA = {
    "Metadata": {"owner": "test"},
    "ContentType": "text/csv",
    "StorageClass": "STANDARD_IA",
    "ServerSideEncryption": "aws:kms",
    "SSEKMSKeyId": "own-key",
}
# A first read of a file of this size does not prefetch its end.
BEYOND_READ_AHEAD_SIZE = 80 << 20


def wait_until(condition, timeout=120):
    deadline = time.monotonic() + timeout
    while not condition():
        if time.monotonic() > deadline:
            raise TimeoutError(f"{condition} is false after {timeout} s")
        time.sleep(0.02)


def read_retained_copies(client, path):
    """Restore each copy of `path` in the trash to a new path, and return their bytes from the oldest to the newest."""
    contents = []
    for entry in client.list_trash(path):
        if entry.path == path:
            client.restore(path, entry_id=entry.id, destination=(destination := f"sample/restored/{uuid.uuid4()}"))
            contents.append(client.read(destination))
    return contents


class Cluster:
    def __init__(self, process, data_directory):
        self.process, self.environment_file = process, data_directory / "cluster.env"

    def read_variables(self):
        words = shlex.split(self.environment_file.read_text(), comments=True)
        return dict(word.split("=", 1) for word in words if "=" in word)

    def get_worker_pids(self):
        return [int(pid) for pid in self.read_variables()["RINGCACHE_WORKER_PIDS"].split(",")]

    @functools.cached_property
    def store(self):
        return boto3.client("s3", endpoint_url=self.read_variables()["RINGCACHE_STORE_ENDPOINT"])

    def write_to_store(self, path, data):
        bucket, key = path.split("/", 1)
        self.store.put_object(Bucket=bucket, Key=key, Body=data)

    def read_from_store(self, path):
        bucket, key = path.split("/", 1)
        return self.store.get_object(Bucket=bucket, Key=key)["Body"].read()

    def write_with_metadata(self, path, data):
        """Write an object to the store, with a value other than the default for each part of `get_metadata`."""
        bucket, key = path.split("/", 1)
        self.store.put_object(Bucket=bucket, Key=key, Body=data, Tagging="scan=clean", **METADATA)
        assert self.get_metadata(path) == (METADATA, [{"Key": "scan", "Value": "clean"}])

    def get_metadata(self, path):
        bucket, key = path.split("/", 1)
        headers = self.store.head_object(Bucket=bucket, Key=key)
        tags = self.store.get_object_tagging(Bucket=bucket, Key=key)["TagSet"]
        return {name: headers.get(name) for name in METADATA}, tags

    def call_emulator(self, method, resource, body=None):
        variables = self.read_variables()
        credentials = base64.b64encode("{AWS_ACCESS_KEY_ID}:{AWS_SECRET_ACCESS_KEY}".format_map(variables).encode())
        url = f"{variables['RINGCACHE_STORE_ENDPOINT']}/_emulator/{resource}"
        headers = {"Authorization": "Basic " + credentials.decode()}
        request = urllib.request.Request(url, body and json.dumps(body).encode(), headers, method=method)
        with urllib.request.urlopen(request) as response:
            return json.loads(response.read() or "null")

    @contextlib.contextmanager
    def inject_store_fault(self, **fault):
        """Yield a function that returns how many requests the fault has affected."""
        resource = f"faults/{self.call_emulator('POST', 'faults', fault)}"
        try:
            yield lambda: self.call_emulator("GET", resource).get("trigger_count")
        finally:
            self.call_emulator("DELETE", resource)

    def deny_requests(self, operation, prefix):
        return self.inject_store_fault(kind="error", status=403, operations=[operation], prefix=prefix)


@contextlib.contextmanager
def run_cluster(data_directory, *flags):
    """Start three workers on free ports, and add the variables of cluster.env to the environment."""
    command = [BINARY, "up", f"--data-dir={data_directory}", "--base-port=0", "--disk-limit=0", *flags]
    with subprocess.Popen(command, stdout=subprocess.DEVNULL) as process:
        try:
            cluster = Cluster(process, data_directory)
            wait_until(lambda: cluster.environment_file.exists() or process.poll() is not None)
            os.environ.update(cluster.read_variables())
            yield cluster
        finally:
            process.terminate()


@contextlib.contextmanager
def expect_denial(*, is_partial):
    """Expect the error of a denied write in a call on several files, with `is_partial` after it has stored one."""
    with pytest.raises(ringcache.InternalError if is_partial else PermissionError) as raised:
        yield
    assert not is_partial or isinstance(raised.value.__cause__, PermissionError)


def write_files(root, contents):
    for name, text in contents.items():
        (root / name).parent.mkdir(parents=True, exist_ok=True)
        (root / name).write_text(text)


def list_stored_names(client, directory):
    return {entry.path.removeprefix(directory + "/") for entry in client.list_entries(directory + "/", strict=True)}
