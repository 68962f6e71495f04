# A call on a new connection waited a second longer for a broken link

**Found by** `TestLongRun`, in which a listing of the wide directory took 3.34 s with one broken link. The limit is 3 s.

**How it showed.** That listing was not traced, and none took as long in 11 traced repetitions of the fault. But one of them had a call that
started 1.5 s into the fault, and went to a relay only after 2.4 s, with `no handshake in time`. A page of that directory takes up to 1.1 s without a fault.
The two add up to the miss, so this is its likely cause.

**Cause.** An open connection times out after 1.4 s, and a handshake after 2.4 s. A large page takes the bulk lane, which opens another connection
when its others are busy, as they are once a link has broken. The router soon knew that the worker was unreachable, but left that call waiting.

**Fix.** The timeout of an open connection also ends the handshakes of that client's two lanes.

**Test.** `TestTimeoutOfOpenConnectionEndsHandshakes` failed without the fix. The long runs are in [miss-waits-for-overlapping-listings.md](miss-waits-for-overlapping-listings.md#the-long-runs).

**Cost.** A handshake that would have succeeded is repeated if another connection to that worker times out meanwhile. A call still waits 2.4 s if no open connection has a call.
