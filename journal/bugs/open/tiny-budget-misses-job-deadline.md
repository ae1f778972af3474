# A seed with a tiny memory budget misses the deadline of jobs

- **Found by** the simulator, in seed 94100332, which a developer, a model, ran.
- **Symptom.** `promise 7: key=key-0 still has a job after PT22S and 8 saved writes`.
- **Cause.** The seed's budget of 8 MB has room for one firing's load at a time. With pages of 113 bytes and a cache of 125, each firing reads about 30 pages, in about 0.5 s.
  Ten keys take turns, so each sends one message every 5 s. A trace shows all of them advancing in order.
- **Fix.** None. `LivenessCheck` extends a key's deadline only for its own writes, and was left as strict as that.
- **Failed attempt.** A firing reserved 256 KiB and 12 pages instead of 1 MiB. The seed then passed, with another history. A scripted backlog on 12 keys took 178 s instead of over 600 s, against a deadline of 80 s.
  It was not kept: the product's pages have 64 KiB, so it changes nothing there, and random seeds would exhaust that account less often.
- **Test.** `OutboxBacklogScenarioTest.deliversBacklogsOfSeveralKeysInTimeWithSmallMemoryBudget`, an expected failure.
