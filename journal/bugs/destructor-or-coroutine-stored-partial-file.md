# pyarrow's destructor and a coroutine's cleanup stored partial files (partly open)

**Found by** the tester of the connectors. An [earlier fix](python-close-misjudged.md) left both open.

**How it showed.** A function raised while it held a compressed pyarrow stream, its caller handled that, and the partial file replaced the object. So did `await asyncio.to_thread(file.close)` in a `finally` block.

**Cause.** Neither `close` runs while its thread handles an exception. That they cannot be told from a deliberate one was a wrong guess: each leaves a trace elsewhere.

**Fix.** The stream dies with the exception's traceback, so the handler's frame is at the instructions that release the exception, which call nothing but destructors. Such a frame counts as a finalizer (`_cleanup.py`).
The coroutine evaluates `file.close` itself, inside the handler. That lookup now binds the exception, for a call in another thread (`_CloseMethod`).

**Tests.** Three cases of `test_destructor_of_an_arrow_stream_leaves_the_object` and two of `test_cleanup_of_a_coroutine_in_another_thread_leaves_the_object` failed without the fix. They pass on Python 3.11 and 3.12.

**Cost.** A handler that passes `file.close` to another thread discards the file, as its own call would.

**What remains.** The file receives the same calls in both columns, with the same exception in sight. The other cases of those tests are expected to fail.

| Must discard | Must store |
|---|---|
| An unclosed pyarrow stream outlives the handler of its failure, and dies when its function returns | A complete stream dies in a call, as in `write_csv(table, file_system.open_output_stream("a.csv.gz"))` |
| A coroutine opens a file in one thread, fails, and closes it in another | A coroutine fails, and its handler opens and closes a checkpoint in other threads (`test_handler_of_a_coroutine_stores_its_own_file`) |
| The thread runs a function that looks `close` up itself, as a lambda or a text file of `fsspec.open` does | The same function after a success |

Finding pyarrow's destructor on the native stack was considered. It would discard the complete stream too, with only a warning.
