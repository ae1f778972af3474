# A backlog of id merges was reported as a memory leak

- **Found by** the simulator, in seeds 7731810 and 1496.
- **Symptom.** `memory: idle r1 reserves 606 bytes in account page_writes after PT2M`.
- **Cause.** In seed 7731810 nothing leaks, and the replica is not idle. With four ids in a page, one key has 408 id runs when the workload has ended. Three merges run at a time,
  and each waits for a checkpoint, so 77 runs remain when the check gives up. With a longer wait, all accounts are empty after 181 s and the seed passes.
  Seed 1496 no longer fails, so its cause is not known. Seeds 9133265 and 9133969 have two and four ids in a page, and were still saving three or four checkpoints a second when the check gave up.
- **Fix.** None in the product. `LivenessCheck` counted its 2 minutes from before the merges end, also in seed 830667. On tiny pages it now first waits while the number of id runs falls in every 30 s.
  A merge that leaks its slot or never ends still fails, and with the default pages nothing has changed.
- **Frequency.** One of 20,000 seeds from 66000000 at commit 1da6cd9f. Seed 66007092 has three ids in a page, and was writing one page every 130 ms.
- **Rejected attempt.** With 12 merges at a time, seeds 66007092 and 9133265 passed, with other histories. That would cost every replica up to four times the memory and store requests for merges at once,
  and the product's pages have 65,536 ids.
- **Test.** `MergeBacklogScenarioTest.finishesMergesInTimeWithTwoIdsPerPage`, an expected failure.
