# A stopping gateway refuses connections for 30 s

**Found by** the tester who ran ordinary training and query jobs.

**How it showed.** One client streamed a shard. After SIGTERM the port was closed for 30 s, boto3 reads failed after their retries, the stream was cut, and the exit status was 1.

**Cause.** The gateway closed its listener and then waited for its responses. A supervisor starts the next process only after the exit.

**Fix.** A stopping gateway accepts until no connection is open, for up to the 15 minutes that a worker has. A steady load always has one open, so it leaves new connections in the backlog for up to 2 s to get there.
Overlapping downloads never end, so no restart in sequence can keep them all. For those, a gateway that finds its port in use asks the stopping one for it, through an abstract Unix socket. The old one closes its listener and finishes its requests.

**Not built.** `SO_REUSEPORT` would let two gateways of different clusters share a port silently. Set only while stopping, it would still give the old process half of the connections.
Closing the port and taking it back leaves a gap in every restart.

**Test.** `TestGatewayRestartRefusesNoConnection` fails without the fix. In the tester's script, the gateway exits with 0 when the stream ends, after 60 s, and no read fails. The tester's DuckDB query was not run again.

**Cost.** A stop can take 15 minutes instead of 30 s, and the Helm chart's grace period follows. Each response closes its connection meanwhile, and the admin port is closed.
In a restart in sequence, connections in the backlog are reset, and the port is closed until the next process listens. Clients must retry for that long.
