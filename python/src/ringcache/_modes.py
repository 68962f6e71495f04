"""The modes of `open`, `pipe` and `put`."""

_BINARY_MODES = ("rb", "wb", "xb", "ab", "r+b", "w+b", "x+b", "a+b")
_TRANSFER_MODES = {"overwrite": "wb", "create": "xb", "append": "ab"}


def get_binary_mode(mode: str) -> str:
    """Return the binary form of `mode`, in the spelling of _BINARY_MODES."""
    binary_mode = mode.replace("t", "").replace("b", "") + "b"
    if binary_mode not in _BINARY_MODES:
        raise ValueError(f"mode is {mode!r}, expected one of {', '.join(_BINARY_MODES)}, or its text form")
    return binary_mode


def get_transfer_mode(mode: str) -> str:
    """Return the mode of `open` for a `mode` of `pipe` or `put`."""
    if mode not in _TRANSFER_MODES:
        raise ValueError(f"mode is {mode!r}, expected one of {', '.join(_TRANSFER_MODES)}")
    return _TRANSFER_MODES[mode]


def is_read_only(mode: str) -> bool:
    return "r" in mode and "+" not in mode


def is_update(mode: str) -> bool:
    """Return whether a file in `mode` starts from the stored bytes, and stores them again."""
    return mode.startswith(("a", "r+"))
