# Python calls reported the wrong outcome

**Found by** the tester of the clients.

**How it showed.** Six ways:

| Symptom | Cause | Fix |
|---|---|---|
| The call after a sidecar's death failed too, 21 of 191 times | Its sessions close before its control socket | The failing call waits for that socket to close |
| `move` raised "not applied" after it had replaced the destination | The delete's error was passed on | `InternalError` once anything may have changed |
| A recursive `cp` to a missing bucket succeeded | fsspec ignores `FileNotFoundError` there | Only a missing source key is skipped |
| `mv` of a directory without `recursive` did nothing | fsspec skips directories | `IsADirectoryError` |
| `rm` failed at exit | It started a thread pool | The sidecar deletes in parallel |
| `tls=False` used TLS | `RINGCACHE_TLS_CA` implies it | The argument clears that variable |

**Tests.** `test_call_after_a_failed_call_starts_a_new_sidecar`, `test_move_that_has_copied_does_not_report_not_applied`, `test_transfer_that_does_nothing_raises`, `test_rm_works_at_exit`
and `test_tls_argument_overrides_an_authority_in_the_environment` fail on the previous release. The tester's cases hold.

**Cost.** None measured.

**What remains.** A `tls-ca` in the file of `RINGCACHE_CONFIG` still implies TLS.
