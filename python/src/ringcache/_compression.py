"""Makes fsspec's compressors known to this package's files, also where `fsspec.open` adds them itself."""

from dataclasses import dataclass
from typing import Any

from fsspec.compression import compr

from ._reader import FileReader
from ._writer import AtomicWriter, CompressedWriter


@dataclass(frozen=True)
class _Codec:
    """An entry of fsspec's registry. It behaves as before for the files of other file systems."""

    wrap_file: Any

    def __call__(self, file: Any, *arguments: Any, **options: Any) -> Any:
        if isinstance(file, FileReader):
            file._is_wrapped = True
        wrapper = self.wrap_file(file, *arguments, **options)
        is_written = isinstance(file, AtomicWriter) and options.get("mode") != "r"
        return CompressedWriter(file, wrapper) if is_written else wrapper


def adapt_codecs() -> None:
    """Call this before each open, because a program can register a codec at any time."""
    for name, codec in list(compr.items()):
        if name is not None and not isinstance(codec, _Codec):
            compr[name] = _Codec(codec)
