# A purge misses copies while workers differ in `--trash`

**Found by** the tester of the operator's tools, a model.

**How it showed.** One of three workers had been restarted with `--trash`, as in a rolling restart. Of 60 deleted files, `trash ls` printed 46, `trash restore` denied that another had a
copy, and `trash purge` succeeded and left 14 copies.

**Cause.** A path's owner chooses the location of its copy, and a shard's owner the locations to search, each by its own flags. The flag must be equal on all workers, but it is
no setting of the ring, so nothing detects a difference.

**Fix.** Before a worker copies to a location other than the default, it records that under the control prefix. Listing, restore, purge and expiry cover the recorded locations, so they also cover one that
no worker names any longer. A copy renews a record that is an hour old, so that the manual's lifecycle rule deletes it after the copies. A page's cursor names its location by a hash, not by an index into one worker's list.

Making the flag a setting of the ring would have needed a stop of all workers for each change, and still lost the previous location.

**Test.** `TestPurgeCoversTrashLocationOfOtherWorkers` was a known issue, and now also restores each copy.

**Cost.** By counting: one LIST under the control prefix for each page and restore, and two for the last page of a purge; with each, a GET and a HeadBucket per location that the worker does not name. A PUT per worker, moved bucket and hour.
