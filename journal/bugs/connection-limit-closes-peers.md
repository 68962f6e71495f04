# The limit on connections closes peers' sockets, and is too low for 15,000 clients

**Found by** a reviewer of the limits, by reading.

**How it showed.** In a test, 4,096 connections that sent nothing made a worker close a peer's new connection, which peers report as a crash. A peer's connection
also took a client's part of the limit. One key's seven eighths of 32,768 are under two connections for each of 15,000 clients. A TLS client past the limit was refused only after its signature.

**Cause.** One constant counted every socket, and it was applied before the socket had said whose it was.

**Fix.** `rpc/server_accept.go` closes no socket for a limit on clients before it has read from it.

- Only clients count. Their limit is one connection for each 64 KiB of `--memory-limit`, and at least the earlier 32,768.
- At most 4,096 connections are unidentified. Further ones wait in the listener's backlog, and the oldest is closed once it is 2 s old.
- A TLS client past the limit gets five plain bytes in place of the server's hello, which it reports as `ErrOverloaded`.

**Not changed.** A key past its share is still refused after its handshake, since TLS hides the key's ID. The reserve of descriptors stays, so a limit of 20,000 admits fewer than 11,808
clients: a reserve small enough for 15,000 would not cover the store's connections. A peer is closed in one case: it has not finished its handshake in 2 s, and is the oldest of 4,096 such connections.

**Tests.** `TestSilentConnectionsExcludeNeitherPeerNorClient` and `TestClientPastTheLimitIsRefusedBeforeItsSignature` fail without the fix. No run had more than 5,000 clients.

**Cost.** A worker with over 2 GiB admits more connections, at about 15 KiB each, or 50 KiB with TLS.
