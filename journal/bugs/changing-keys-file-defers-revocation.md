# A removed key keeps its access while a keys file with an error keeps changing

**Found by** the tester of the fixes of access and erasure. [The fix of broken files](withdrawn-key-survived-broken-file.md) does not cover it.

**How it showed.** The file had one misspelled field, and a key was added above it every 5 s. After 40 s a removed key still wrote, and the first added key was denied.

**Cause.** Content with a new error waits for 10 s without any change. An old error counts as new once it moves, because its message has the line.

**Fix.** A file that is being written can be unfinished only in its last table. So only an error or omission there waits, for 10 s from the last change of that table's text.
Counting from the error's first sighting was rejected: a slow writer has an error at almost every byte, and would lock its key out.

**Test.** `TestChangingKeysFileDefersNoRevocation` extends the tester's marked test. An error in another table now revokes that within 2 s.
