# A signal handler that deletes its arguments joins a transaction

**Found by** the tester of the clients.

**How it showed.** A SIGTERM handler began with `del number, frame`, wrote a checkpoint and exited. It had interrupted a transaction. Its write returned normally, and the store never got the file.

**Cause.** `find_signal_handler` recognizes a handler by an argument that is the interrupted frame, and reads the arguments' current values.

**Fix.** A frame that has deleted an argument is a handler if its code is a registered handler's. The registration alone would not do: a program also calls its handler directly, inside its transaction.

**Tests.** `test_signal_handler_that_deletes_its_arguments_stores_its_file` failed without the fix, and `test_direct_call_of_a_signal_handler_is_part_of_the_transaction` guards the other side. The tester's script holds.

**What remains.** A handler that both deletes its arguments and unregisters itself, or that reassigns its frame argument, looks like any other call
(`test_signal_handler_that_deletes_its_arguments_and_unregisters_stores_its_file`, expected to fail). Only wrapping the program's handlers would show it.
