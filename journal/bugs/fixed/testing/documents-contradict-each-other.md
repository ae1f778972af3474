# The documents contradicted each other

**Found by** a model that listed all promises. **Cause.** A change rewrote one page, and left the short form on another. The product did not change for these, and no test compares the pages.

| Statement | Resolution |
| --- | --- |
| A promotion loses nothing, but a write can be lost with `lossless true` | Already fixed in the product, apart from the README's entries |
| One table has every open loss | It has those without a possible fix |
| No object has erased content after 2 minutes | The guarantee names its assumptions and the [delayed put](../../open/duplicated-upload-after-erasure.md), which stays a known leak |
| No write fails in a rolling deploy | It links to the procedure. The deploys that time out stay known issues |
| Every 4xx means "not applied" | Except `events_rejected`, whose other events are saved |
| A damaged object is never overwritten | The history replaces a manifest by its copy, and an erasure replaces a file |
| A restart regains its keys; no job runs early; invoice numbers have no gaps; any text is an identifier | Each has the exception that another page had: pinned keys, 5 s, every loss of writes, and the reserved names |
| The limits of guarantee 5 and of `export` | The links name the pages that have them |
| 16,384 open files | Plus one for each HTTP connection |
| `limit_exceeded` is a rejection | `ErrorCodes` also names its `unavailable` form |
| A restore refuses writes for about a second | Up to 10 s if the command stops |
| Only the probes and `/openapi.json` need no token | Also the status page's files, as a real replica showed |

A rewrite had dropped four promises. Three hold, and are back: concurrent upgrades (`FormatUpgradeTest`), `wrong store layout` (`BucketTest`), and the exit code 2 of `fsck` (run by hand).
The fourth does not: `promtool check metrics` exits with 3, since `id_filter_bits_per_id` has no base unit. That name is in 0.3.0 and its alert rule, so a new one would silence installed alerts. It stays, and the manual says so.
