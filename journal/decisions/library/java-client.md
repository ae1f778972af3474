# The Java client

## Problem

The client must find a new owner within a fraction of a second, never report "not applied" for a
write that can still land, and exceed 500,000 writes/s in one process.

## Decisions

The alternatives in this list were rejected by reasoning, not measured.

- **Views.** Pushing each change from each replica would send 400 views of about 20 KB to every client.
  Each frame has an 8-byte fingerprint instead, and the client fetches at most one view per 50 ms.
  It merges views by member state, so a replica with an old view cannot revive one that has drained.
- **Silence.** A timeout per request cannot tell a slow store from a paused replica. The client pings,
  and the protocol thread answers. It resends only when the ping has no answer, and sends to the key's
  next owner, whose own forward then starts the failure detection.
- **Open attempts.** The first attempt stays open after a resend, and its late answer counts. While it
  is open, another replica's rejection proves nothing.
- **No requests before the first answer.** Otherwise a slow connect would cause a resend, and a new
  write could return `DUPLICATE` or `UNKNOWN` without any fault.

## Measurements

`ClientBenchmark`: three replicas in the client's process, an engine that answers at once, 30,000
writes in flight, 8 vCPUs of a shared machine (load average 26). The methods ran alternately for 3 s.

| Run | `submitAll` of 100: writes/s | Protocol threads | `submit`: writes/s | Protocol threads |
| --- | --- | --- | --- | --- |
| Warm-up | 439,060 | 0.53 µs | 173,587 | 2.06 µs |
| 1 | 673,895 | 0.24 µs | 543,302 | 0.52 µs |
| 2 | 725,656 | 0.20 µs | 451,268 | 0.55 µs |
| 3 | 806,624 | 0.14 µs | 475,431 | 0.59 µs |

After the switch to the replica's response batcher and callback pool (load average 52; not alternated
with the earlier version, so the difference may be noise):

| Run | `submitAll` of 100: writes/s | Protocol threads | `submit`: writes/s | Protocol threads |
| --- | --- | --- | --- | --- |
| Warm-up | 163,262 | 1.12 µs | 361,574 | 0.55 µs |
| 1 | 862,655 | 0.16 µs | 555,503 | 0.29 µs |
| 2 | 808,598 | 0.13 µs | 609,456 | 0.29 µs |
| 3 | 714,859 | 0.18 µs | 473,866 | 0.39 µs |

`submitAll` meets the target. `submit` from one thread missed it in three of six runs. Neither was
profiled or tuned.

## Wrong guess

A command that the entry replica does not have was first rejected as `forbidden`. During a rolling
deploy that would fail writes which the next replica can serve, so it is now `unsupported_command`
and is retried.
