# Continuous restarts starve the checkpoints of large organizations

Suspected by the core tester and reproduced by a developer, both models.

**Symptom.** Three replicas held six organizations of 125 MB, with about 180 transactions/s on scattered entries, on the emulator
with S3's latency. Each drain began 3 s after the previous replacement was ready. No run lost a write or gave a wrong answer.

| Heap | Drains | Usual drain | Refused writes |
| --- | ---: | ---: | --- |
| 512 MB | 15 | 19 s | None of 72,884. Logged writes reached 71 MB on one replica |
| 256 MB | 10 | 19 s | 1,988 of 43,842 got 503 "writes arrive faster than checkpoints complete", in the last minute |

**Cause.** A checkpoint rewrites most leaves of such a key, and `checkpoints_total` stayed 0 for most replicas' whole
lifetime. The next holder starts again with more carried writes, until the backlog's limit refuses writes or takeovers.
Which of the two refused was not determined, and there was no 256 MB run without restarts.

**Fix.** A checkpoint can end between two batches of leaves, and its head carries the other entries, as after a takeover. So the format is unchanged. After 3 s, it ends if a release waits for it.
If the head carries over 1 MB, it also ends each time that the round's age doubles, which covers kills and needs few head puts from a holder that keeps running.
The next one starts at a random chunk of the carried entries. It ends early only for scattered changes, and once a size probe has shown that the store accepts such a head.

Three replicas with 256 MB held three organizations of 120 MB, and were offered about 450 transactions/s, on shared cores. One run each:

| Build and restarts | Drains | 503 answers, with retries | Slowest write |
| --- | --- | ---: | ---: |
| Before, 5 drains | 10 to 19 s after the first | 73,786 | 27.6 s |
| After, 8 drains | 3.4 to 4.9 s | 0 | 2.6 s |
| After, 9 kills | | 0 | 2.8 s |
| After, 5 drains, with one replica of 0ae465f | Up to 6.1 s; its own 12.7 s | 0 | 2.9 s |

After each run with the fix, all 180,000 names had their expected values, and `fsck` found no damage.

**A failed attempt.** A random start for small trees too shifted the random numbers of `ErasureScenarioTest`, whose setup then lacked its old pages. Such a tree fits one batch, and needs no random start.

**A regression.** A tester of the fix, a model, drained a holder while it flushed the deletes of all entries. The remaining tombstones were too small to start another checkpoint, so 188 MB of pages stayed.
A checkpoint whose first batch deletes half of the tree is now never partial.

**Cost.** One large head put for each partial checkpoint. Heads reached 11 MB, and were still growing slowly when the runs ended. A holder that is killed within about 4 s of a takeover saves nothing.

**Test.** `CheckpointStarvationTest.completesCheckpointOfManyLeavesDuringRestarts` and `PartialCheckpointTest`. The first one's key has small pages, and as many leaves as one of 240 MB.
Before the fix, in 2 simulated minutes with each of five seeds, it completed no checkpoint during restarts, 3 without them, and 26 during restarts with pages of 64 KiB.
With the leaves of 128 MB, one completed during restarts (one seed). The test does not reach the refused writes.
