# `Commit` beside `Close` in the Go client

## Problem

`io.Copy` prefers the source's `WriteTo`. If that fails, as a zstd decoder's does on truncated input, the `Writer` has seen only successful writes.
A deferred `Close`, or a wrapper's, then replaced a complete object with a partial one (L14).

## Options

| Option | Verdict |
|---|---|
| Detect the failure in the `Writer` | Impossible: the calls are those of a complete, shorter object. |
| Rename `Close` to `Commit` | It closes the bug, but every program that follows the released documentation stops compiling. |
| **Add `Commit`, and have `Close` retain** | Chosen. Nothing calls `Commit` by accident, so it costs no copy. `Close` sends `RetainClose`, unless the options have another retention. |

The retention is chosen at the last call, and travels with the PUT or the completion, so a multipart upload need not know it at its start.
The public `RetainAlways` has the reason `replaced`, because the other reasons describe a doubt of the mount or of Python.

`TestRetention` restores the previous version after a failed copy and `Close`, for one part and for two, and checks that `Commit` and `ringcache cp` make no copy.
`TestFailedCopyBeforeCommitStoresNothing` has the documented pattern.
