# Checking histories

The checker must serve a million simulator seeds and a 30-minute run on real processes, where nobody knows the order in
which the store applied concurrent writes.

| Option | Why not |
|---|---|
| A linearizability search such as Porcupine | Direct writes are not linearizable through the cache, listings span keys, and the whole history stays in memory. |
| A list of versions in store order, with a lower bound per path | Needs the store's order: one writer per key, and no write with an unknown outcome. Those are the cases that matter. |
| Deadlines per write, from request intervals alone (kept) | |

Each write has the times by which it was applied and visible. A later acknowledgment, sync or read gives earlier writes a
deadline, after which no new request may show them. When several writes could explain a read, as every delete could, only
writes that precede all of them get a deadline. A request costs about 0.4 µs (`BenchmarkReadsAndWrites`).

Two tests guard it: 3,000 random histories of a correct cache must pass, and one script for each kind of violation must fail.

A wrong guess: that a cache which often steps back one version would nearly always be caught. With only eight distinct
contents, 34 of 200 histories were legal, because a write with an unknown outcome excuses its content forever. `verify`
therefore writes unique contents, and takes new keys every two minutes, since *absent* cannot be made unique.

## Faults on real processes

Partitions go through TCP proxies that hold bytes back, so the suite needs no privileges. Workers advertise a second
loopback address, and the proxy asks the kernel which process holds the other end of a connection.
It first read `/proc/net/tcp` for that when a partition began, which stalled the healthy links too and added up to 3 s to the delays measured. A killed worker's proxy must close its
listener, or peers never see a refused connection.

A file size limit was the first model of a full disk. A worker cannot start under it, because it also limits the memory
file of the block cache, so it now applies to a running worker, and the long run restarts one on a full tmpfs.
