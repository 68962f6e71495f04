"""A rank of `ringcache bench training` that uses the Python package. Go package `rank` defines the messages.

Like a DataLoader, it forks one process for each reader. Whole files are read with the call that FileDataset makes.
"""

import json
import os
import socket
import sys
import zlib
from typing import Any

import ringcache


class Reader:
    def __init__(self, client: ringcache.Client, config: dict[str, Any]) -> None:
        self.client, self.bucket = client, config["bucket"]
        self.file: ringcache.FileReader | None = None
        self.content = memoryview(os.urandom(config["buffer_size"]) if config["is_writer"] else b"")
        self.content_checksum = zlib.crc32(self.content)

    def execute(self, request: dict[str, Any]) -> list[int]:
        extents, call_size = request["extents"], request["call_size"]
        paths = [f"{self.bucket}/{extent['key']}" for extent in extents]
        if request["access"] == "whole":
            return [compute_checksum(result) for result in self.client.read_batch(paths)]
        if request["access"] == "write":
            return [self.write_file(path, call_size) for path in paths]
        return [self.read_extent(path, extent, call_size) for path, extent in zip(paths, extents, strict=True)]

    def write_file(self, path: str, call_size: int) -> int:
        with self.client.create(path) as file:
            for offset in range(0, len(self.content), call_size):
                file.write(self.content[offset : offset + call_size])
        return self.content_checksum

    def read_extent(self, path: str, extent: dict[str, Any], call_size: int) -> int:
        if self.file is None or self.file.path != path:
            if self.file is not None:
                self.file.close()
            self.file = self.client.open(path)
        if self.file.tell() != extent["offset"]:
            self.file.seek(extent["offset"])
        checksum = 0
        for remaining in range(extent["length"], 0, -(call_size or extent["length"])):
            checksum = zlib.crc32(self.file.read(min(remaining, call_size or remaining)), checksum)
        return checksum

    def serve(self, socket_path: str) -> None:
        with socket.socket(socket.AF_UNIX) as connection:
            connection.connect(socket_path)
            for line in connection.makefile("rb"):
                response: dict[str, Any]
                try:
                    response = {"checksums": self.execute(json.loads(line))}
                except OSError as error:
                    response = {"error": repr(error)}
                connection.sendall(json.dumps(response).encode() + b"\n")


def compute_checksum(result: bytes | OSError) -> int:
    if isinstance(result, OSError):
        raise result
    return zlib.crc32(result)


def main() -> None:
    config = json.loads(sys.argv[-1])
    client = ringcache.Client()
    client.list_buckets()  # starts the sidecar, which the forks share
    for _ in range(config["reader_count"] - 1):
        if os.fork() == 0:
            break
    Reader(client, config).serve(config["socket_path"])


main()
