# A carriage return in `--control` formed a second ring

**Found by** the tester of the operator's tools.

**How it showed.** One worker had `--control` as the last word of a script with CRLF line endings. Both workers were ready, and one returned the old bytes after
the other's acknowledged write.

**Cause.** The carriage return was a valid part of a key, so it named another prefix.

**Fix.** A control character, or white space at either end, is refused. Trimming would silently move a cluster that has run with such a value to another prefix.

**Test.** `TestWorkerRejectsInvisibleCharactersInControl` failed without the fix. The tester's script does not expect a refusal, and reports that the worker has exited.

**Cost.** Such a cluster needs a corrected value, and then loses its pins.
