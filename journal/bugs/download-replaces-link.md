# A download replaced a link, or appended its summary to the bytes

**Found by** the testers of the mount and of the open leads.

**How it showed.** `cp s3://... /dev/stdout` renamed its temporary file over the link if the output was a file, and added `copied 1 object` to the bytes if it was a pipe.

**Cause.** The destination was classified through the link, and then replaced by name. Nothing noticed that it was standard output.

**Fix.** A destination that is standard output is treated as `-`. Any other link to a file is refused: writing through it could let two keys of a tree overwrite each other.

**Tests.** `TestCpLosesNothing` fails on the previous release. The testers' cases hold.

**Cost.** One `lstat` per file. A download onto a link now needs the link removed, or its target named.
