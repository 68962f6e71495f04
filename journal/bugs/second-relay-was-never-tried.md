# Two broken links of one worker failed cached reads

**Found by** the tester who recorded clients' requests under faults.

**How it showed.** One of five workers lost its links to a gateway and to another worker, and stayed in the ring. 4 of 100 GETs failed with 503 after 36 s, although three workers reached both sides.

**Cause.** A router always took the first reachable member in rank as its relay. That one may not relay again, and retried the owner for 30 s.

**Fix.** A relay gives up 2 s after its first failure to reach the owner, with `NotOwner`, and its caller takes the next member.

**Test.** `TestRelayWithBrokenLinkIsBypassed` fails without the fix. In the tester's script no read fails, and the slowest takes 5.4 s.

**Cost.** A router keeps no record of failed relays, so each affected request waits again while both links are broken. A relay no longer holds a call for its own 30 s,
so a client whose `RetryTimeout` is shorter than a takeover can now fail after that timeout. A client of `64f86ac` repeats the call at the same relay.
