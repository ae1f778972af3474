# Continuous restarts starve the checkpoints of large organizations (open)

Suspected by the core tester and reproduced by a developer, both models.

**Symptom.** Three replicas held six organizations of 125 MB, with about 180 transactions/s on scattered entries, on the emulator
with S3's latency. Each drain began 3 s after the previous replacement was ready. No run lost a write or gave a wrong answer.

| Heap | Drains | Usual drain | Refused writes |
| --- | ---: | ---: | --- |
| 512 MB | 15 | 19 s | None of 72,884. Logged writes reached 71 MB on one replica |
| 256 MB | 10 | 19 s | 1,988 of 43,842 got 503 "writes arrive faster than checkpoints complete", in the last minute |

**Probable cause.** A checkpoint rewrites most leaves of such a key, and `checkpoints_total` stayed 0 for most replicas' whole
lifetime. The next holder starts again with more carried writes, until the backlog's limit refuses writes or takeovers.
Which of the two refused was not determined, and there was no 256 MB run without restarts.

**Attempts.** None. A fix would save a large checkpoint's progress, by a head put for each range of names.

**Test.** `CheckpointStarvationTest.completesCheckpointOfManyLeavesDuringRestarts`, an expected failure. Its key has small pages, and as many leaves as one of 240 MB.
In 2 simulated minutes, with each of five seeds, it completed no checkpoint during restarts, 3 without them, and 26 during restarts with pages of 64 KiB.
With the leaves of 128 MB, one completed during restarts (one seed). The test does not reach the refused writes.
