# Stuck work and permanent errors

## Problem

Every store error was retried twice a second for ever, and only the adapter logged it. With three replica processes at 4a442b3, behind a proxy:

| The proxy | Before | After |
| --- | --- | --- |
| Answers 413 above 1 MB, and a key gets a 2.2 MB write | The key saved nothing more and `explain` timed out; 611 refused puts | The write fails in 0.5 s, and small ones are saved; 6 refused puts |
| Marks the ETags of gets as weak, and a replica is killed | 124 of 300 keys unavailable, with no log line | No write failed |
| Appends `-gzip` to them | Not run | Logged after 5 s, and shown by `explain`. A new replica refuses to start |

## Where problems are found

Each kind of operation could report itself, which would touch every caller and miss the next one. Instead one wrapper sees all of a replica's requests,
and the object's name gives the kind and the key. The price is that a commit and a seal share a kind, as do a takeover and a checkpoint.

The registry polls its sources, like gauges. Nothing has to withdraw a problem, also when its log ends.

## Size limits

| Option | Verdict |
| --- | --- |
| Put a large object at start-up | 64 MiB for each shard and start. Not built |
| Send only its headers, with `Expect: 100-continue` | Chosen. It runs beside the other probes. A proxy that reads the body before it answers is not found |
| After a 413, drop only that key's unsaved writes | Runs are built from the states in memory, so the earlier state no longer exists |
| After a 413, seal the log | Chosen |

The seal alone would repeat at each successor, since pending writes are routed again. So the large write is answered first, and the replica
limits writes for a minute. The limit is not gossiped: a caller that resent the write sealed each of three replicas once, for about 0.4 s, and was then rejected.

## What is still retried

Only deletions of garbage are given up. A checkpoint, takeover, seal or erasure has no correct alternative, and a 403 may end when credentials are renewed.
Those back off to 3 s, which keeps promise 5 after a repair.
