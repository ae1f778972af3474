# One saturated joiner kept the others empty

- **Found by** testers, models, from the counters of an overloaded fleet whose new replicas stayed empty while others held twice their share. A developer, a model, reproduced it in the simulator.
- **Symptom.** Four saturated replicas got two joiners. One had a quarter of its core to spare, and still took only 50 keys a second.
- **Cause.** An overloaded holder keeps 256 keys proposed. Those for the joiner without spare CPU filled that window, so the other got a proposal only when the first had granted one.
- **Fix.** Each successor gets its share of the window. After 25 s the faster joiner had 3,775 and 2,559 keys instead of 1,617 and 964; a third seed, whose joiners were equally fast, was unchanged. The fleet's latency did not change within 45 s.
- **Failed attempt.** At least 200 relieving moves a second on any core, instead of 40, saturated the slower joiner, and raised the fleet's p50 from 130 to 235 ms.
- **A joiner relieved one holder at a time.** It asked the next member only after the proposals of the previous ones, so the most loaded of four gave up no key for 10 s, and another none for 25 s. While it has proposals of an overloaded holder, it now asks a further member every 100 ms.
  With three seeds the faster joiner then had 2,566, 1,733 and 2,642 keys instead of 1,979, 1,741 and 2,611.
- **Still open.** Proposals and grants wait in a holder's backlog. Simulated HTTP callers have no admission, and with a backlog of many seconds a joiner got 2 keys a second. Urgent messages would overtake the forwards of their keys, and were not built.
- **Test.** `OverloadedJoinFleetTest`.
