# A survivor near the key limit ran no jobs, and then exhausted its heap

**Found by** a tester, a model, after [the fix for takeovers past the key limit](takeovers-ignore-heap.md).

**How it showed.** Three replicas held 93 to 97% of their key limit, and two were killed. One run each:

| Heap; names | Before | After |
| --- | --- | --- |
| 512 MB; 255 bytes | No job for over 30 s; `OutOfMemoryError` after 117 s | No late job, no exit |
| 128 MB; 255 bytes | No job for over 10 s; `OutOfMemoryError` after 42 s | No late job, no exit |
| 64 MB; short | `OutOfMemoryError` after 105 s | No late job, no exit |
| 64 MB; 255 bytes | All three exited before the kill | No late job, no exit |

**Causes.** Names were counted correctly, which was a wrong guess.

- The indexes and key lists of sealed logs were reserved as work, although they stay while keys wait. Two logs took 64% of the work limit, and a timer must leave 30% free.
- Held keys could have 65% of the budget, and work 62.5% beside them. A recovery whose offers were all refused let the next one start, so their number had no bound.
- A trim decoded all keys at once, listed each twice in its new index, and loaded that beside the previous one, which the entries then retained.
- A merge copied all names into two contiguous arrays without a reservation.
- A replica needs about 20 MB without any key, which left almost nothing outside the budget of a 64 MB heap.

**Fix.** Held keys and the indexes of sealed logs are *resident* bytes. Work gets what they leave, and at least a quarter of the budget. Recoveries above a tenth of the budget leave
less for held keys, and a further recovery waits until it fits. A key that does not fit is refused before its log is read. A trim decodes one batch at a time, and frees the previous index before it reads the new one. The next trim waits 2 ms for each remaining key.
A merge keeps its names in slices, and counts them. Heaps below 128 MB have a smaller budget.

**A failed attempt.** With the accounting alone, the survivors ran their jobs, and exited in the first trim, after 82 and 96 s.

**Cost.** A survivor near its limit takes over fewer idle keys, and the jobs in a log whose recovery waits run only once their key is requested. A 64 MB heap has a budget of 32 MB, not 40.
A trim writes up to 32 runs where it wrote one, and its pause can delay an erasure: by 10 s if 5,000 keys remain. No format changes.

**Not covered.** Takeovers for requests can still load the indexes of up to eight sealed logs at once; they are counted only afterwards.

**Tests.** `SurvivorMemoryTest`; all three failed without the fix. The copies of trims and merges were checked only on real processes.
