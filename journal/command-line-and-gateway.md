# The command line and the gateway

## Problem

Transfers through the CLI's pipes took 2 to 6 times as long as with the Go client, and the gateway was no faster than a
worker. Figures are from a shared machine, at a load average of 20 to 45.

## The command line

| Cause | Change | Before | After |
|---|---|---|---|
| A pipe holds 64 KiB, so its ends woke each other 16 times per MiB | `F_SETPIPE_SZ` of 1 MiB | `cat` of 1 GiB into `dd bs=32K`: 6.0 and 6.9 s | 1.6 and 1.3 s; to `/dev/null`, 0.43 s |
| A stream of exactly 8 MiB became a multipart upload, because a full buffer was sent before the end was seen | Read one more byte first | 520 ms | 225 ms, with the larger pipe |
| `cat` sent a stat, then a read | The first read returns the version | Two store round trips | One |
| The AWS configuration loader parses all of `AWS_CA_BUNDLE`: 16% of a `stat`, and a second garbage collection | Skipped if the key is in the environment | | |

The rest of the start is `exec`, page faults of a 41 MB binary (30%) and package initializers, none above 2 ms. Only a
second, smaller binary would remove it. `vmsplice` would save the pipe's first copy, but the pages would still be in the
pipe when their buffer is reused.

## The gateway

The wrong expectation was that it saves a hop. On one machine, client, gateway, owner is as long as client, worker, owner,
and with three workers a third of the requests to a worker are not forwarded at all. What it saves is a second crossing of
the network and the workers' CPU, and loopback shows only the latter.

Its worst gap was one client reading 8 MiB files, at half the native rate. The blocks after the first were requested only
once the first had been written to the client. Requesting them at once gave 61, 72, 75, 81 and 84 files/s against 67, 57,
73, 70 and 73. The rest is the second pair of socket copies: 44% of the gateway's profile.

## Store GETs without bytes

A second `aws s3 sync` of 11,478 cached files sent about 120 GETs that returned no bytes. Sampled every 5 s, they come in
bursts of 19 to 28, 30 s apart. The run takes 3 minutes, so the entries from its listing expire, and reads revalidate
with `If-None-Match` until range sync has listed the range again. That is 11 per 1,000 reads, and was left as it is.
