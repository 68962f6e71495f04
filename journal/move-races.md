# Three results that are the store's own

The README listed these as the cache's bugs. Each test now runs one program at the store and through the cache, and requires equal results.

| Row | Why no client can do better | Test |
|---|---|---|
| L15: a move deletes a rewrite of its source with equal bytes and new metadata | A DELETE's condition is the ETag, which that rewrite keeps. The mover compares Last-Modified and the attributes after a sync, so only a rewrite between that comparison and the DELETE is lost. The destination has the bytes. | `TestMover/deletes_an_equal_rewrite,_as_the_store_does` |
| W4: a move deletes a file under a marker that has just been written again | No DELETE can depend on another key. The mover checks the marker before each deletion and after the last, and so reports the race, which a plain client does not. | `TestMover/deletes_a_file_under_a_new_marker,_as_the_store_does` |
| W17: MinIO does not list `a/b` beside an object `a` | The cache's only source is that listing. Both sides read the key. | `TestClusterOnMinIO/KeyUnderObjectIsListedAsByTheStore` |

## L15 through the cache: not built

If the rewrite goes through the cache too, the owner could close the window: no write passes an unanswered conditional DELETE, and that DELETE
compares Last-Modified and the attributes under the key's lock. It is not cheap:

- The lock is advisory. It ends after 1 s so that one hung store request cannot block a path, and a write runs at another worker across a broken link.
  Making it binding turns a hung DELETE into an outage of its key, and still leaves the takeover open.
- The comparison needs a condition that S3 does not have, in the native protocol and the write machine.

It would protect only metadata, and only against writers that use the cache.
