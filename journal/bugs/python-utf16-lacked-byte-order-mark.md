# UTF-16 text lacked its byte order mark, and could not be read back

**Found by** the tester of the clients, and repeated by the tester of the leads.

**How it showed.** `fsspec.open(url, "w", encoding="utf-16")` and pandas' `to_csv` wrote files whose reads raised `UnicodeError`.

**Cause.** CPython's `TextIOWrapper` writes the mark of UTF-16 and UTF-32 only to a file that is seekable and at offset 0. An earlier fix wrote the mark in `fs.open`, but fsspec and pandas add their own wrappers.
The first part of a compressed file in mode `a` lacked it too.

**Fix.** A streamed file answers that it is seekable while a text wrapper is being created on it, so CPython writes the mark. The special case in `fs.open` is gone.

**Rejected.** Answering so to every caller needs no look at the stack, but a library that chooses its format by `seekable` would then seek, and fail.

**Tests.** `test_every_text_wrapper_writes_one_byte_order_mark`, `test_compressed_text_that_is_appended_has_one_byte_order_mark` and `test_pandas_reads_its_utf16` failed without the fix. The tester's script holds.

**Limit.** The constructor has no frame, so it is recognized by its caller: code that names `TextIOWrapper`, or the `__init__` of a subclass. Under another name it still omits the mark, as it does on a pipe.
