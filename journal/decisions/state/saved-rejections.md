# Saving rejections

## Problem

A rejection wrote nothing, so it said nothing about other attempts of its id. On three replica processes, a debit of 30
waited in a paused replica, and its retry through another got 409. The customer added 100, the replica resumed, and the
first attempt was applied: the balance was 70. A deadline cannot prevent this, since the paused process starts its
timeout only when it reads the request.

## Options

| Option | Verdict |
| --- | --- |
| Answer `unknown` while an attempt may be open | A holder cannot know of an attempt in another process's socket |
| An absolute deadline in each request | Puts clocks into a safety rule, and an HTTP caller sends none |
| Save the rejection without a version | Deltas, waiters, checkpoints and past rounds are all keyed by version, so each would need a second counter. Not built |
| Save it as a write with no mutation | Chosen. Routing, the log and the Java client did not change: they see a saved write with a flag |

The price of a version: a command that compares the key's version now fails after another caller's rejection, and a 404 on a
new organization lists it. The docs say to compare an entry.

| Where the flag is stored | Verdict |
| --- | --- |
| A prefix of the result | Results are arbitrary bytes, and an erasure drops them, which would turn a rejection into a duplicate |
| A transformed request hash | No format change, but an export or an import could not tell a rejection from a write |
| Bit 46 of the timestamp field | An imported timestamp after the year 4165 sets it, and microseconds given as milliseconds do that |
| Bit 47 of the version field | Chosen. Only a key that was imported at almost 2^47 could have set it |

The code alone decides whether a rejection is saved, so a caller can tell. `limit_exceeded` depends on the state, and must
be saved. `command_failed` is a bug, whose fix should let the same id succeed. The outbox's report command has a random id
that nobody retries, and its frequent `stale_report` is not saved.

## Cost

`RejectionBenchmark`: three replicas and the emulator with the latency of S3 Standard, 1,000 keys, phases of 4 s, on an idle
machine with 32 vCPUs of AMD EPYC. Commits 37f1c49 and 8c3a943 ran alternately, three times each; the table has the ranges.

| Pending rejections | Saved | Per second | p50, ms | p99, ms | Puts/s | Gets/s |
| ---: | --- | --- | --- | --- | --- | --- |
| 1 | No | 46 to 48 | 19 to 20 | 49 to 61 | 0 | 49 to 51 |
| 1 | Yes | 16 to 19 | 45 to 54 | 130 to 138 | 18 to 20 | 3 |
| 64 | No | 1,793 to 1,869 | 33 to 34 | 65 to 76 | 0 | 149 to 154 |
| 64 | Yes | 958 to 1,010 | 59 to 64 | 126 to 132 | 69 to 72 | 3 |
| 4,096 | No | 108,078 to 112,564 | 35 to 36 | 67 to 73 | 0 | 145 to 150 |
| 4,096 | Yes | 40,687 to 41,467 | 91 to 97 | 182 to 186 | 107 to 110 | 4 |

A rejection now waits for a put in place of a get, and costs what a write does: with 4,096 pending, writes ran at 45,507 to
46,884 a second before and 44,856 to 45,806 after.

With 64 pending, writes ran at 961 to 1,002 before and 860 to 888 after. That phase follows the one with a single pending
rejection, which now commits. Without that phase, on a shared machine, the new code ran at 919 to 955 (nine phases) and c3e1efa at
928 to 979 (three). The likely cause is the commit interval, which grows after small commits; that was not verified.

Ordinary writes at saturation, six runs each, alternately. This includes the [submission ids](submission-ids.md).

| Commit | Thousand writes/s | Median | Replica CPU, µs per write | Median |
| --- | --- | ---: | --- | ---: |
| 37f1c49 | 525, 732, 686, 569, 728, 660 | 673 | 6.8, 5.1, 5.3, 6.2, 5.0, 5.5 | 5.4 |
| 8c3a943 | 672, 731, 662, 744, 706, 710 | 708 | 5.9, 5.2, 5.6, 5.0, 5.6, 5.4 | 5.5 |

The two slowest runs were the first on a fresh machine. The difference is within the spread.

```sh
./orgledger bench --latency none --keys 5000 --key-size-scale 0.001 --replica-heap 2g \
  --replica-java-option=-XX:+AlwaysPreTouch --threads 4 --saturate 30000 --interface client \
  --replica-cpus 0-7 --store-cpus 0-7 --generator-cpus 8-15 --warm-up 14s --duration 8s
```
