"""Gives `dir::` the transactions of the file system under it, on which it opens its files."""

from typing import Any

from fsspec.implementations.dirfs import DirFileSystem

from ._chain import chain_contains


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
