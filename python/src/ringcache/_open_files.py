"""Makes the end of an `fsspec.open_files` block store commit markers last. fsspec closes the files in list order."""

from typing import Any

from fsspec.core import OpenFiles

from ._chain import chain_contains, get_marker_stages
from ._modes import is_read_only
from ._partial_outcome import report_partial_outcome


def adapt_open_files(file_system_type: type) -> None:
    """The lists of other file systems stay as they are."""
    exit_in_list_order = OpenFiles.__exit__

    def exit_in_marker_order(open_files: Any, *arguments: Any) -> Any:
        has_failed = any(argument is not None for argument in arguments)
        stores_several = not is_read_only(open_files.mode) and not has_failed and len(open_files) > 1
        if stores_several and chain_contains(open_files.fs, file_system_type):
            stages = get_marker_stages(open_files.fs, [open_file.path for open_file in open_files])
            with report_partial_outcome():
                for index in sorted(range(len(stages)), key=stages.__getitem__):
                    open_files[index].__exit__(*arguments)
        return exit_in_list_order(open_files, *arguments)

    OpenFiles.__exit__ = exit_in_marker_order
