# A drained worker kept a client from asking its endpoints

**Found by** the tester of the operator's tools.

**How it showed.** All workers were replaced while a gateway was idle, and one drained worker stayed alive. Every request then failed
after 30 s, although an endpoint served. The mount and the Go client did the same.

**Cause.** Endpoints were asked only if every member was suspected, and an answer of "not a member of a ring" raised no suspicion.

**Fix.** A client asks an endpoint whenever a member gives no ring. Suspecting such a member would not do: a suspicion lasts 1 s, in which
about ten members are asked, so more drained workers would hide the endpoints again.

**Test.** `TestDrainedWorkerDoesNotHideSeeds` failed without the fix. The tester's scripts hold.

**Cost.** One short connection to an endpoint per failed question, at most ten a second per client. Not measured.
