# Cleanup in Python stored partial files

**Found by** the tester of the clients. The manual admitted the case of wrappers.

**How it showed.** Ctrl-C or an exception replaced a 4 MiB object with its first 1,000 bytes, and an interrupted `Client.write` emptied one. A `with` block that raised stored
its bytes under text mode, compression and `fsspec.open`. `close` in a signal handler hung, or stored 1 MiB twice.

**Cause.** `__del__` committed, wrappers call `close` after an exception and from their own finalizers, and the writer's lock was reentrant.

**Fix.** The finalizer discards, with a `RuntimeWarning`. A `close` from another object's finalizer is ignored, so that the file's owner can still finish it. A `close` while
an exception newer than the open is being handled discards. That cannot be told from a deliberate `close` in an `except` block, so it warns and raises the same exception:
a new one would mask the original in `fsspec.open`, and a return would report success. A nested call raises `RuntimeError`.

A flag alone does not catch every nested call: a handler can run at the start of `write`, after a text wrapper has handed over its bytes. So `commit` also looks for a
`write` of the file on the stack.

**Tests.** `test_unclosed_writer_is_discarded_with_a_warning`, `test_close_in_a_signal_handler_during_a_write_is_refused` and the tests of exceptions and wrappers in `test_wrapped_files.py` fail on the previous
release. The first replaces a test that expected an unclosed writer to be stored. The tester's cases hold; its handler now got the exception in 60 of 60 tries.

**Cost.** Programs must close their files, and `commit` in an exception handler. 300,000 writes of 100 bytes took 0.66 to 0.72 s instead of 0.51 to 0.53 s.
