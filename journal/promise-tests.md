# Testing the promises on real processes

The simulator covers the protocol, but not attributes, blocks, sockets or the S3 client. `test/e2e` covers those, and a test
that merely races a write against a listing would pass by luck. So each case has the emulator hold one response, waits until
the hold has begun, acts, and then releases it.

Two things would have made the cases pass without testing anything:

- The cache keeps no attributes of an object written in the last 2 s, so a HEAD or GET of a fresh PUT always asks the store.
  The old versions are therefore procedural objects, which are dated 2024.
- A HEAD can repair a stale entry. Each check lists and stats first.

## Can they fail?

One rule at a time was removed from a copy of the source.

| Rule removed | Cases that failed |
|---|---|
| A different version must have started after the floor | 30 |
| A write-through syncs before it acknowledges | 29 |
| Every mutation carries a condition | 3 |
| A block must have the read's version | 4 |
| Attributes are kept only from 2 s after Last-Modified | 1 |
| The staleness bound (doubled) | 8 |

## Counting overlaps

`ringcache bench write-overlap` counts a write only if it was sent after the store had read its directory for a LIST, was
acknowledged before that response was released, and the cache had sent no second LIST meanwhile. Each round uses a cold
directory, because a cached one would send no LIST to hold.

## A request that shared an older failure

On a slow machine, the first listing after a store outage failed. It had joined a LIST whose last attempt the outage had already
dropped. The first response was to let the test accept that, and its review rejected it: the store was healthy when the listing
arrived. A lookup at the owner already failed only with a store request that started after it arrived. Page requests, block reads
and probes for attributes now do the same, and the test is unchanged. During an outage a request can take twice as long to fail.
