# Check of the mount's late fixes (7f4e575 and 66b45de)

By a model that did not write them, in ten minutes: the diffs, every path to `planUpload`, and the mount's suite with `-tags fuse,long`, which passed.

## Found and fixed

The commit made every `close` keep a copy, because no close proves that the content is complete. Two other calls still counted as the writer's own request: the `fsync` of a read-only descriptor, and a `rename`.
Either can come from an unrelated process. `sync FILE` or `mv FILE OTHER` during an overwrite stored the partial file **without a copy**, and a kill of the writer then left no complete version. A sidecar kept one.

Both now count as in doubt, whoever calls them. Only a writer's `fsync`, `msync`, `O_SYNC` write or `truncate` spares the copy. That also removed a condition. A rename of an open temporary file costs a copy only if
that name had older content. `TestWritePath//kill-after-store-by-another-process` fails without the change.

## Verdicts on the changed tests

| Test | Verdict |
|---|---|
| `copies-to-trash` | Stricter: it requires a copy where it allowed none. |
| `TestEveryCloseFollowsTheRules` | As strict: two rules became one, which asks `planUpload` itself for every input. |
| `large-directory`, now part of `TestTimesOfLargeDirectories` | **Looser, and accepted.** The old limit, newer than a file just created, is the behavior that inverted rotations, so both cannot hold. The new test still fails for a time that is constant, or that is the entries' own. Its 5 minutes are stricter than the manual's hour. It will fail by itself in 2033, when a millionth of its dataset's age exceeds them. |

I found no new wrong answer in the directory times. The rotation across the sampling limit stays a known issue.
