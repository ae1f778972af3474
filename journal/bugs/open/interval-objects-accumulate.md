# Interval objects accumulate if the store lists slowly (open)

**Found by** seed 113008720.

**Symptom.** The logs stored 29 interval objects a second, and the store listed about 110 names a second, two on each page. After 3 minutes there were 3,000 objects.
Each listing took 30 s, and a past read over 2 minutes. Erasures and the change feed wait for the same listings. No answer was wrong.

**Cause.** A pass of the archive lists all interval objects twice (rule 48), and an object is deleted only in the pass after the one that ingests it.
An object therefore lives for about four listings, whose time grows with the number of objects. That diverges once the store lists fewer than about four times as many names as the logs create.

**Scale, by that estimate.** A log stores one object every 5 s. If a page of 1,000 names takes 0.2 s, the limit is about 6,000 logs. No run has had that many.

**Options, none built.**

| Option | Effect |
| --- | --- |
| Use a pass's second listing as the first of the next | About twice the limit |
| Each log deletes its own ingested objects | Saves the second pass |
| One prefix for each range of logs or of times, listed in parallel | Removes the limit, and changes the names |

**Test.** `IntervalBacklogScenarioTest` has an expected failure.
