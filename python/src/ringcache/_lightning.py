"""Adds the file system to Lightning's object stores. On any other, Lightning requires `isdir` after `makedirs`."""

import functools
import sys
from collections.abc import Callable
from types import ModuleType

_MODULE_NAMES = ("lightning.fabric.utilities.cloud_io", "lightning_fabric.utilities.cloud_io")


@functools.cache
def _adapt_module(module: ModuleType, file_system_type: type) -> None:
    original: Callable[[object], bool] = module._is_object_storage
    vars(module)["_is_object_storage"] = lambda fs: isinstance(fs, file_system_type) or original(fs)


def adapt_lightning(file_system_type: type) -> None:
    """Only the modules that the program has imported change."""
    for name in _MODULE_NAMES:
        if (module := sys.modules.get(name)) and hasattr(module, "_is_object_storage"):
            _adapt_module(module, file_system_type)
