# A store with 25 connections stalled all reads for 15 s

**Found by** the tester of the ring's fixes. `64f86ac` has it too.

**How it showed.** Five workers, 24 clients with cold reads in a closed loop, and the emulator limited to 25 connections. The longest read of 40 s took 10 to 17 s in five runs.

**Cause.** A worker got no connection, for its polls either. Soon every client waited for that worker. The others then had no load and saw no shortage, and kept their
idle connections for 15 s, which is longer than the store lease. The workers had to have lost their polls' connections: with 5 s for those to be accepted first, the
longest read took 3.5 s.

**Fix.** An idle connection is closed after 4 s. The three for the ring document keep 15 s. The longest read took 3.9 to 5.6 s in four runs.

**Failed attempt.** Closing idle connections once more, a second after a sign of shortage, left 13 to 17 s in four runs. The workers that hold them have seen no such sign.

**Test.** `TestIdleConnectionIsReleasedWithinTheStoreLease`, which allows 7 s and fails with 15 s.

**What remains.** The poll still waits up to 4 s. `TestKnownIssueIdleConnectionsKeepAnotherWorkerFromPolling` has the original limit of 2 s, which the fix had widened to 10 s.
A worker with idle connections sees the same whether or not another waits for one, and a [dial of its own](streams-took-store-connections.md) would take 2 s to tell. Only an idle timeout of under 2 s would meet the limit.
That was rejected on paper: on every store, each request after such a pause would take a handshake.

**Cost.** A request after 4 to 15 idle seconds takes a new connection, and with TLS a handshake. Not measured.
