# A volume ignored the new key that the kubelet delivered

**Found by** the tester of the contracts. Each repeated publish succeeded, and reads got `EACCES` once the old key was removed.

**Cause.** A repeated publish took only the token.

**Fix.** It first tries a changed key or authority on the cluster, and fails if that refuses it. The mount's client then replaces its connections (`client.Config.Reload`).

**Failed attempt.** Giving the key only to new connections was not enough. A worker closes the connection of a revoked temporary key, but keeps that of a permanent one, and denies its requests.

**Test.** `TestCSI/VolumeUsesTheLatestKey` failed without the fix. No test renews the authority.

**Cost.** One field in the Go client, and new connections after each change.
