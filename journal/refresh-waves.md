# Waves of refreshes

[Level refreshes](level-refreshes.md) have replaced this design.

## Problem

[With 300 workers](many-machines.md#the-whole-ring-again), the store got between 40,000 and 145,000 LISTs a second, with a period of 25 s. It must be sized for the crest.
A refresh can only move to an earlier time, and a first refresh was spread over the 16 s from 9.5 s after its view opened. Views that opened together therefore left 9.5 s of every period empty.

## Options

| Option | Verdict |
|---|---|
| Lower the limit of a slot, which is 1.5 times the mean over 30 s | Rejected on paper. The period is 25.6 s, so 1.2 is the floor, and near it views would be early in every period |
| Start the first refreshes sooner | Rejected on paper. Demand is not known yet, and they would compete with the cold start |
| **Continue the move in the next two refreshes** | Chosen. Each view keeps its fraction, and applies it until it has covered one period. After that nothing moves |

It applies where the first spread did: to prefetched views of a server with at least 256 pages. The default mix has about 70 pages per worker.
A spread view is not moved further for a full slot. It costs half a period of LISTs once, instead of a third. **The first wave keeps its crest** of about 1.6 times the mean, or more where LISTs queue.

## Measurements

The figures are the highest and lowest 3 s of two periods, as multiples of the mean. No answer was wrong.

| Run | Before | After |
|---|---|---|
| Simulator: 4 workers of 2,000 pages, from 36 s; three seeds | 1.75, 1.64, 1.67; about 0 | 1.45, 1.19, 1.21; 0.85 or more |
| Its LISTs per page | 2.15, 2.15, 2.12 | 2.11, 2.13, 2.12 |
| `bench peak`: 3 workers, 10 million files in 20 prefixes, from 67 s; three pairs side by side on four busy cores | 1.58, 1.54, 1.57; 0.04, 0.24, 0.28 | 1.28, 1.40, 1.29; 0.85, 0.77, 0.79 |
| The same in 400 prefixes | 1.46, 1.36, 1.48; 0.70, 0.64, 0.74 | 1.47, 1.33, 1.50; 0.65, 0.72, 0.73 |

- **With 400 prefixes of 25 pages there was no gain.** The cold start was slow enough to spread the views by itself. The crest that remains is probably the 400 tables of one page each, which are never spread.
- The first 120 s took 2 to 4% more LISTs in all six pairs. In one longer pair, the rates were 429 and 437 a second from 125 s, and 431 and 430 from 205 to 280 s.
- In the second pair with 20 prefixes, the first wave's crest was higher after the change: 2.6 times the mean against 2.0, over 4 s. The first refreshes are drawn as before.

## Wrong guesses

- The first simulation kept a crest of 1.9. The simulated latency of a LIST varies by as much as its mean, requests queued in the workers for up to 5 s, and the longer lead moved those views together again.
  The test uses a shorter latency. A real store that queues has the same effect, and nothing spreads the views a second time.
- The test's first limit was a crest of 1.3, which one seed missed. Views that are not prefetched have 3% of its pages, and stay in one window. It now allows 0.75 to 1.5, which the earlier code misses on both sides.
