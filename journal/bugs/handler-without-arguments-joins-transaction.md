# A signal handler that deletes its arguments joins a transaction

**Found by** the tester of the clients. **Open.**

**How it showed.** A SIGTERM handler began with `del number, frame`, wrote a checkpoint and exited. It had interrupted a transaction. Its write returned normally, and the store never got the file.

**Cause.** `find_signal_handler` recognizes a handler by an argument that is the interrupted frame, and reads the arguments' current values.

**Test.** `test_signal_handler_that_deletes_its_arguments_stores_its_file` in `python/tests/test_known_issues_of_transfers.py` is expected to fail.
