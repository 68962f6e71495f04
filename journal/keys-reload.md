# Keys that change while connections are open

A revoked secret worked until every worker and gateway had restarted. A native connection authenticates once and keeps its key, and the S3 verifier caches one signing key per credential, so a new map alone
would have changed nothing for a running job.

| How an open connection learns of a change | Result |
|---|---|
| Close the connections of a changed key | Writes in progress would get an unknown outcome when a grant is only added. |
| Look the key up at each request | A hash of the ID and a comparison of the secret on every hit, also where the file never changes |
| **A key remembers the version of its set, and is looked up only if that is no longer current** | Chosen: one atomic load. A native connection from before a change pays the lookup from then on. |

This generalizes the type that followed the store's own key, so there is one mechanism for both. The shares of connections and calls were fixed at the start, and now follow the set: a second key limits the first.

| How the change is seen | Result |
|---|---|
| SIGHUP | A Kubernetes secret sends none. |
| inotify | It needs care for replaced symbolic links, and misses network file systems. |
| **Read the content twice a second** | Chosen. It applies once two reads agree, because the start of a half-written file can be valid TOML that lacks keys, or lacks `strict = true`. |

A writer that pauses for over half a second can still publish such a start; a rename avoids that. A request that was authorized before the change finishes, so a long download outlives its key.
The systemd unit passes a private copy of the file, which changes only at a restart.

## Removals

A file that is refused leaves every earlier grant in force. So each check for "something is missing" turned a revocation into no change: the last subject, then the last grant, the secret, the field `subjects`, and the last table.
The rule is now that removing a table, a secret, a grant or a subject never makes a file invalid. But a file without those can also be the start of one that is being written.

| What a missing field or an empty file does | Result |
|---|---|
| It is invalid | Access outlives its revocation, with only a log line and a metric. |
| It applies like any change | `COMMAND > keys.toml` locks every client out if the command takes a second to print. |
| **It applies after 10 s without a change, with a warning** | Chosen. An empty array cannot be a prefix, so it applies at once, and so does any change beside an omission that is already in use. |

A command that fails after the shell's truncation now revokes every key. A server still refuses to start without any table, which gives no access either.
In 0.2.0 a deleted or broken file still kept the keys. That was [a bug](bugs/withdrawn-key-survived-broken-file.md), as was the unit's copy.
