# The steady reports and relayed calls of a large ring

## Problem

Between ring changes, each of 300 workers sent about 40 `report` messages a second, and 11 of `relay`. Neither had been traced.

## What they are

**The reports are the homes' checks of their sharers.** No message releases a registration, so a home asks each sharer once per staleness whether it still has the directory.
In `bench peak` every worker shares about 800 top-level directories for good. That makes 240,000 records, or 26 questions per worker and second (calculated). Those of one pair that fall due
within 3 s share a call, and each call is two messages. The simulator's peak test has only about 14 such directories at 300 workers, and so 1.2 messages a second, which hid this.

**The relayed calls are the [bulletins](relayed-renewals.md),** which take 7.8 messages a second in the simulator at 300 workers. They replace about 100 polls, and stay.

## Options

| Option | Result |
|---|---|
| A message that releases a registration | Not built. A lost one needs the check anyway. |
| Ask each sharer once for all of its directories | Not built. A home has under three such directories, so the calls would remain for each pair of workers. |
| Double the interval after each confirmation, up to 8 periods | `TestScriptUnusedMarkerIsForgotten` failed: a cluster stayed busy for longer after its last request. |
| **That, but at most as many periods as the directory has sharers** | Chosen, with 3 periods instead of 8 [after two failing seeds](bugs/lasting-sharers-outlast-the-idle-bound.md). The figures below are for 8. |

A record with views is still checked in each period, because each new sharer would watch a view that is gone. So is every record while the memory is full.

`go test ./test/simulation -run SeldomAsk -v -report-workers 60` has one directory per worker, which all share:

| | Before | After |
|---|---|---|
| Calls per sharer of a directory and period | 0.61 | 0.10 |
| Messages per worker and second | 2.4 | 0.4 |

The 40 should thus fall to about 10, with the records that have views (calculated). That is 0.4 µs per operation at 50 µs a message, and was not measured in CPU time.

## Cost

A worker that has stopped sharing a directory stays a target of its rounds for about as long as it had shared it, and at most 3 periods instead of one. R10 allows a home more sharers than exist, so no safety rule changes.
3,000 seeds passed, and the five mutations of the home's records are still caught.
