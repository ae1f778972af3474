# Jobs 1 ms apart ran in the wrong order

Found by the billing tester and the history tester, each, a model.

**Symptom.** An invoice job 1 ms after an event job, or at the same `.999`, had a total of 0.

**Cause.** An event job's timer is due 1 ms late, except at `.999`. The resulting ties were broken by id.

**Fix.** A job's timer has a rank as its input, by which `TimerSelector` breaks ties. No other due times could work, since each
millisecond needs two positions. A rank in the name of the queue entry would break holders of 0ae465f, which ignore the input. A
timer without its rank is first in a tie, and gets the rank before it runs. At first it got it even without a tie, and testers saw the extra version in a mixed fleet.

**Cost.** A one-time job that is not at a whole second scans the other timers of its millisecond, at most 1,000; beyond those, the
id decides.

**Test.** `JobOrderTest.ordersJobsOfAdjacentMilliseconds`
