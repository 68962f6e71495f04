# A write on the mount took 143 s, in the queue of its directory's lock

**Found by** the audit's `-scenario rolling -strict -all-interfaces`, where the other interfaces took at most 12 s. No answer was wrong.

**Reproduced** once, with 5 workers on four busy cores and 110 s of load. The slowest write on the mount took 7, 33 and 49 s in the three phases, and at most 3.9 s
natively, over S3 or through the gateway. Reads on the mount took up to 30 s.

**Cause.** The kernel stacks of the writing processes were sampled four times a second. Up to 156 were waiting at once.

| Where a writer was | Samples |
|---|---|
| `lookup_open`, before any request to the mount: the directory's inode lock | 19,356 |
| Its own LOOKUP | 301 |
| `lookup_slow` of a parent | 133 |
| Its FLUSH, which is the upload | 123 |

The longest-lived writer spent 159 of its 160 samples there. The kernel holds a directory's lock exclusively for each create and `unlink`, including the LOOKUP of a new name.
That takes a LIST (P6), which this scenario holds for 650 ms. So a directory accepts under two creates a second. The scenario starts its writes in two directories without waiting for earlier
ones, and the queue grows for as long as it runs. Lookups of names that the kernel has not seen need the same lock. `--timeout` starts only when the mount gets a request.
The scenario `ordered` has [the same limit](../mount-reads.md#the-audits-scenario-ordered-has-not-passed).

**Not fixed.** A LOOKUP does not say that a create follows, so the mount cannot skip the LIST without missing directly written directories. Writers in different directories, and
the other interfaces, have no such lock.
