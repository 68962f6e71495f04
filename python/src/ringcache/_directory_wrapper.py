"""Gives `dir::` the transactions of the file system under it, and its check of DuckDB's listings."""

from typing import Any

from fsspec.implementations.dirfs import DirFileSystem

from ._chain import chain_contains
from ._duckdb import record_listing


def adapt_directory_wrapper(file_system_type: type) -> None:
    """The wrappers of other file systems stay as they are."""

    def forward_attribute(name: str) -> None:
        original = getattr(DirFileSystem, name)

        def get_attribute(wrapper: Any) -> Any:
            is_forwarded = chain_contains(wrapper.fs, file_system_type)
            return getattr(wrapper.fs, name) if is_forwarded else original.__get__(wrapper)

        setattr(DirFileSystem, name, property(get_attribute))

    for name in ("transaction", "start_transaction", "end_transaction"):
        forward_attribute(name)

    list_directory = DirFileSystem.ls

    def list_and_record(wrapper: Any, path: str, *arguments: Any, **options: Any) -> Any:
        entries = list_directory(wrapper, path, *arguments, **options)
        if "://" in str(path) and chain_contains(wrapper.fs, file_system_type) and wrapper.path:
            record_listing(wrapper._strip_protocol(path), wrapper.path + "/")
        return entries

    DirFileSystem.ls = list_and_record
