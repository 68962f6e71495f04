# Pins in the store

## Problem

Each worker had a copy of the pins, and merged it with a random other's every second. A removal was a record, and records are bounded. A version vector had pushed the
bound out to 16,384 writers, and a worker that was away for longer still restored a pin (W18). Pins were also lost with the last data directory.

## Decision

One object, `policy.json`, changed by conditional PUT. There is one history, so a removal needs no record.

| Question | Choice | Why not otherwise |
|---|---|---|
| In the ring document? | No | 1,024 prefixes of 1 KiB would travel with every epoch, and be lost with the document, whose deletion is safe today |
| Layout | A format number, a version, and a rule with fields for each prefix | Freshness rules and quotas are further fields. An unknown format or field is refused and never rewritten, because a rewrite would drop it |
| Prefixes | With the escapes of a URL | JSON needs UTF-8 and keys do not. The old base64 was unreadable |
| Size | 1,024 pins | The freshness design has 128 KiB, for rules that enter the ring document. Old pins can exceed that, and must open whole |
| Propagation | The writer tells each member. Each also polls every 10 s, with `If-None-Match` | 30 requests/s for 300 workers, a tenth of the ring's polls |
| An unreadable object at start | A warning, and no pins | Pins affect no answer. Freshness rules will, and must then stop the worker |
| A deleted object | No pins | A worker that recreated it could restore removed pins |

A worker reads the object before it opens its disk tier, so that loading evicts no pinned block.

## Migration

The design had the first worker import its file. That loses pins if the first worker is new, and restores one if it has missed an unpin.

| Option | Problem |
|---|---|
| The union of all files | Restores removed pins |
| Merge until the first new command | Loses the pins of a worker that starts after it |
| **Keep the merge of all files in the object, and the prefixes that commands have named since** | State that outlives the upgrade |

The merge is the old one, so the order of the imports does not matter, and a repeated one writes nothing. A command overrides every file for its prefix. After 2,048 such prefixes the state is dropped, and
a later file is refused with a warning: a missing pin costs a refetch and is visible, while a restored one is what this change removes. The file is then renamed to `pins.json.migrated`.

The tests' files were written by the binaries of `64f86ac` and `e32fee3`.

## Cost

`pin`, `unpin` and the listing need the store. Emptying the control prefix removes the pins, so backups should have this object. A worker that joins during a change can lag by 10 s instead of 1 s.
The design expected 140 fewer lines. With the migration, 482 were added and 325 removed.
