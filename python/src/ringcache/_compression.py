"""Makes fsspec's compressors known to this package's files, also where `fsspec.open` adds them itself."""

from dataclasses import dataclass
from typing import Any

from fsspec.compression import compr

from ._reader import FileReader
from ._writer import AtomicWriter, CompressedWriter

# Their readers continue with a second stream after the end of the first.
_APPENDABLE_CODECS = ("bz2", "gzip", "lzma", "xz")


@dataclass(frozen=True)
class _Codec:
    """An entry of fsspec's registry. It behaves as before for the files of other file systems."""

    name: str
    wrap_file: Any

    def _check_mode(self, file: AtomicWriter[Any]) -> None:
        can_append = self.name in _APPENDABLE_CODECS
        if "+" in file.mode or ("a" in file.mode and not can_append):
            file.discard()
            raise ValueError(
                f"mode {file.mode!r} would damage {file.path!r}, whose compression is {self.name!r}: "
                f"write the whole file in mode 'w'. Mode 'a' works with {', '.join(_APPENDABLE_CODECS)}"
            )

    def __call__(self, file: Any, *arguments: Any, **options: Any) -> Any:
        if isinstance(file, FileReader):
            file._is_wrapped = True
        if not isinstance(file, AtomicWriter):
            return self.wrap_file(file, *arguments, **options)
        self._check_mode(file)
        is_new = file.tell() == 0
        return CompressedWriter(file, self.wrap_file(file, *arguments, **options), is_new=is_new)


def adapt_codecs() -> None:
    """Call this before each open, because a program can register a codec at any time."""
    for name, codec in list(compr.items()):
        if name is not None and not isinstance(codec, _Codec):
            compr[name] = _Codec(name, codec)
