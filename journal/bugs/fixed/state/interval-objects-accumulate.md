# Interval objects accumulate if the store lists slowly (A66)

**Found by** seed 113008720.

**Symptom.** The logs stored 29 interval objects a second, and the store listed about 110 names a second, two on each page. After 3 minutes there were 3,000 objects.
Each listing took 30 s, and a past read over 2 minutes. Erasures and the change feed wait for the same listings. No answer was wrong.

**Cause.** A pass of the archive listed all interval objects twice (rule 48), and an object was deleted only in the pass after the one that ingests it.
An object therefore lived for about four listings, whose time grows with the number of objects. That diverges once the store lists fewer than about four times as many names as the logs create.

**Fix.** The first listing only bounds the closed time, and the latest object sorts first, so its first page suffices. A pass and a read now list all objects once, and a poll whose first page is full does not list them for its own decision.

**Cost.** Above 1,000 objects, a maintainer's poll without a pass makes two more LIST requests.

**Limit.** The store must still list more names than the logs create, which is about 25,000 logs at 0.2 s for a page. One prefix for each range of logs would remove that limit, and change the names.

**Test.** `IntervalBacklogScenarioTest`, whose store lists twice as many names as are created.
