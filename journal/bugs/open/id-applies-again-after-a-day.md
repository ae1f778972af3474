# An id applies again after 24 hours (open)

**Found by** the design's own analysis, and [seen with an event](../../decisions/state/id-collisions.md) that was resent with another timestamp.

**Symptom.** After 24 hours, a retry under an `Idempotency-Key`, or an event id with another timestamp, is applied again.

**Cause.** A timestamp says which runs of ids can have the original. Without it, every new write would have to be compared with every retained id.

**Why it has no complete fix.** Telling a new opaque id from all earlier ones takes space for each of them, for ever. With bounded storage an id is forgotten at some time, and is then
indistinguishable from a new one. Only an id that carries its time can be refused instead, as `outside_window` does.

A longer window only moves the limit. These options for 35 days were calculated, not built:

| Option | Obstacle |
| --- | --- |
| All filters in memory | 2.6 GB for each replica, whose heap has 512 MB |
| Reading the filters for each write | Up to 35 GETs before a write can be applied |
| Searching later | The write is acknowledged by then. This is what `id-collisions` reports |

**Tests.** Two expected failures in `RequestWindowTest`.
