# Relays for many cut links took up to a minute

A lead from an earlier list, reproduced in the simulator by a developer, a model.

**Symptom.** With two of three zones cut from each other, or one replica from most others, some pairs exchanged no message for tens of seconds, and healthy replicas were sealed.

**Cause.** Above 16 probed links, a replica gave two a tick their turn. A link needed three turns: a ping, a search, and the switch of the route. Links that already had a relay took
turns too, and a turn that came too early was wasted. Each search tried few relays, and never the one through which that peer had just pinged.

**Fix.** A route switches without a turn. Links without a route go first, and a search includes the peer's own relay. Each relay that is found allows two more probes, so the rate doubles
while probes find cuts. Probes that find none stay at 20 a second, the bound that [overload](../../../measurements/scale.md) needs.

Simulated seconds until all cut pairs deliver, one seed each. After that, one relay in use loses power.

| Replicas | Cut | Before | After | The relay fails: before | After |
| ---: | --- | ---: | ---: | ---: | ---: |
| 60 | 1 from 50 | 27.6 | 1.8 | 7.2, 5 false seals | 1.6 |
| 100 | 33 from 33 | 28.5, 2 false seals | 2.0 | 5.1 | 1.6 |
| 100 | 48 from 48 | 9.7, 15 false seals | 2.3 | 14.9, 2 false seals | 1.6 |
| 200 | 66 from 66 | Over 60 | 2.9 | 10.5 | 2.0 |
| 400 | 1 from 300 | 15.5, 1 false seal | 3.2 | Not comparable | 7.8 |
| 400 | 1 to 300, one way | 45.4 | 3.0 | 45.0 | 3.6 |

With 36 real processes on four cores, and one cut from 28 by nftables, a batch to 400 keys through that replica took 17.7 s before and 5.1 s after, one run each.
With only its outbound connections cut, the slowest batch took 4.0 s before and 4.6 s after, also in a fleet mixed with 0ae465f. That delay was not traced. All totals were exact.

**Cost.** During the search, a replica of the fourth row sends 264 membership messages a second instead of 194. `simulate --deploy 100 --restarts 0 --faults pause,third --seed 1` sent 3% more
peer messages after the loss of a third, and its slowest write took 2.92 s instead of 2.87 s. No message format changes.

**Test.** `ManyCutLinksTest`
