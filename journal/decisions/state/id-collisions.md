# Reused request ids

## Problem

An event's id was resent with another timestamp 49 hours later. It was counted twice, nothing reported that, and a
resend of the original was then `rejected`: the lookup stopped at the newest record with the id. A state-level test on
c3e1efa gave `Conflict[version=22]` for the original.

Refusing every reuse needs all 35 days of filters on the write path, 2.6 GB per replica. So an id alone keeps its
24 hours, and a later reuse must be found afterwards.

## The original

A lookup now ranks the records with the id (same hash and timestamp, same hash, other), and stops only at an exact one.
A new id and an ordinary retry do the same work as before. Two more places hid the original: the buffer's hash index
kept one record per id, and an import merged ids by fingerprint.

## Finding collisions

I first assumed that the existing merges would meet both records. They never do: a run has at most 24 hours of arrivals.

| Option | Cost, calculated unless marked | Verdict |
| --- | --- | --- |
| Merge runs across days | Rewrites 32 bytes per old id, and widens the runs' time ranges, which expiry and late lookups need narrow | No |
| Probe the old filters at each flush | 35 GETs per 400 ids, $0.035 per million writes; 7 GB per flush at 1,000 writes/s | No |
| A background task, like a merge | Its progress is lost when a quiet key is unloaded before its next checkpoint, and merges delete its inputs | No |
| Probe the old filters once per run, inside checkpoints | Measured: 5,515 more GETs for 810,000 writes, $0.003 per million | Chosen |

Inside a checkpoint no page can disappear, and the cursor, count and list are saved with the head, so each collision is
counted once through takeovers (`IdCollisionTest`). A run is searched at once while that is cheap, and otherwise when it
has stopped growing. The search leaves the runs' layout alone, so it does not constrain expiry by timestamp or a finer
index for late events.

A quiet key would keep a collision in its head until the original had expired. Its ids are therefore flushed once a day.
A key that never writes again is not searched further; `searched_version` shows that.

## Write path

`StateBenchmark`, c3e1efa and this change alternately, on a shared machine at a load of about 40:

| Arguments | c3e1efa, ns per write | Now | Page PUTs |
| --- | --- | --- | --- |
| `fleet 1 3000 16384 65536` | 1410, 1501, 1338 | 1546, 1350, 1943 | 2,532 in both |
| `hot 6000000` | 2296, 2340, 2352 | 2222, 2112, 2595 | 752 in both |

The differences are within the noise. I did not measure the search on a key with millions of ids a day.
