# Two mounts both created one file with O_EXCL, and git lost an update

**Found by** the tester of the mount. Release 0.2.0 has it too.

**How it showed.** Two mounts ran `git add` in one repository. Both succeeded, and the index lacked one of the files.

**Cause.** The store learns of a new file at its first `close`, which requires the path to be absent. The second mount had by then created, closed and renamed its own `index.lock`, so it was.

| Option | Result |
|---|---|
| Store an empty object at the create | `cp` and `tar` use `O_EXCL`, so other hosts would read their files empty, and commit markers would publish early. Not built. |
| The same, only for names that end in `.lock` | A guess about intent. Not built. |
| The claim of a rename, under the control prefix | An earlier trial took 150 ms for each file instead of 71. Many hosts that run `cp` would also throttle the prefix on which the ring depends. |
| A claim in the memory of the path's owner | Chosen. It costs no store request. |

**Fix.** A create with `O_EXCL` takes a claim at the owner, and fails with `EEXIST` if another mount has it. The mount renews it every 3 s, and releases it once the file is stored, dropped, renamed or unlinked.
From the first upload on, the stored file excludes the others. That upload can fall between another mount's lookup and its create, so the create repeats the stat if the owner reports another recent holder.
A stat for every create would cost a HEAD where the lookup was only a listing. A mount uses one token for all files, so a release that has failed does not refuse its own next create.

**Cost.** Two calls to the owner for each such file. `cp` of 40 small files took 5.7, 5.5 and 6.1 s before, and 5.6, 5.4 and 5.5 s now, in alternating runs on three cores.
After a mount's crash, the names that it was creating give `EEXIST` for up to 20 s, although they are absent. A key that cannot write gets its `EACCES` at such a create, instead of the `close`.

**Tests.** `TestExclusiveCreateOnTwoMounts/overlap` and `stored-since-lookup` fail without the fix. In the tester's script, the second `git add` now exits with 128.

**Open.** A new owner lacks the claim until the next renewal, and the claim of a mount that is paused for 20 s expires. Both creates can then succeed as before: `TestKnownIssuesOfSharing/exclusive-create-after-restart`.
