"""Page faults cost more than the transfer of a large read into new memory, unless that memory has huge pages."""

import ctypes
import mmap

_HUGE_PAGE_SIZE = 2 << 20

_madvise = ctypes.CDLL(None).madvise
_madvise.argtypes = (ctypes.c_void_p, ctypes.c_size_t, ctypes.c_int)


def advise_huge_pages(buffer: memoryview) -> None:
    """Cover the huge pages that lie wholly in `buffer`. The advice changes no bytes, and a failure costs only speed."""
    if len(buffer) >= 2 * _HUGE_PAGE_SIZE:
        address = ctypes.addressof(ctypes.c_char.from_buffer(buffer))
        padding = -address % _HUGE_PAGE_SIZE
        _madvise(address + padding, (len(buffer) - padding) // _HUGE_PAGE_SIZE * _HUGE_PAGE_SIZE, mmap.MADV_HUGEPAGE)
