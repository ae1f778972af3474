# Over 1,000 jobs of one millisecond run out of order

A tester's lead, reproduced by a developer; each, a model.

**Symptom.** One organization had an event job of 7 units at `.998`, and an invoice job and 1,100 event jobs at `.999`. The invoice had a total of 0, and the 7 units stayed unbilled. With 900 event jobs it had 7.

**Cause.** `TimerSelector` compares the [ranks](job-order-within-millisecond.md) of at most 1,000 timers.

**Fix.** At feature level 3, a job that is first in the queue and ties with another timer moves to a second index, whose names have the time, the rank and the id. `TimerQueues` merges both indexes.
Timers without a rank come first, so all tied jobs have moved before a ranked one fires. Level 2 keeps the bounded comparison.

| Other option, on paper | Why not |
| --- | --- |
| No bound on the comparison | Each run scans all tied timers on the protocol thread |
| The rank in the existing index | Ids are arbitrary strings, so no marker after the time both sorts last and cannot be an id |
| Rank each job when it is set | Stored and imported timers need the move anyway, so that would be a second mechanism |

**Cost.** One more write for each tied job, and one more seek whenever a key's due time is computed.

**Tests.** `JobOrderTest.ordersMoreThanAThousandJobsOfOneMillisecond`, `TimerRankTest`.
