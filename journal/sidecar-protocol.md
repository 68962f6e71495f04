# The sidecar's protocol version, and its marker order

## Problem

After `pip install --upgrade`, a running program starts the new binary with its old messages. Until e32fee3 an operation was renamed whenever its
fields changed, and the error was `operation "copy" is unknown`. A forgotten rename would have read one field as another, such as a path as a flag.

## Options

| Where the version goes | Result |
|---|---|
| An environment variable, or the byte that carries a session's socket | A binary from before the check ignores both, so a downgrade would misread fields. |
| A flag of `ringcache sidecar` (f84ccf2) | Safe both ways, but an older binary exits, and the caller sees only a lost connection. It also changed the command line by which programs find the process: a reproduction that kills the sidecar stopped finding it. |
| The first field of every request (chosen) | Stateless, for five bytes. An older binary refuses it as an unknown operation. A request without it counts as version 1. |

## Marker order

`_transfer_order.py` was a port of `transfer/markers.go`, 42 lines with the same regular expressions. The operation `plan` now returns the indexes
in the order of writing, from `MarkerOrder.OrderWrites`, in the request that already checked the pairs. The two had diverged: Python sorted a stage
by its sources' names, and Go by the destinations', which are the names that readers see.
