# Key moves on saturated cores delay writes by over 10 s (open)

Two leads from an earlier list, reproduced in the simulator by a developer, a model. All runs are `simulate --seed 1 --deploy`, with one-core replicas. None lost or doubled a write.

| Arguments | Slowest write | Failed writes |
| --- | ---: | ---: |
| `100 --restarts 0 --faults pause,third` | 2.9 s | 0 |
| `400 --restarts 0 --faults third` | 8.5 s | 0 |
| `12 --restarts 0 --faults third --rate-per-replica 1000` | 12.8 s | 0 |
| `16 --restarts 16 --restart-interval 1s --style replace` | 2.8 s | 0 |
| `16 --restarts 16 --restart-interval 2s` | The timeout, 20 s | 179,070 of 554,537 |

**Cause.** The survivors have too little CPU for their writes and the takeovers together. In the test, they serve the same load without takeovers at a p99 of 139 ms. At 400 replicas, the busiest core was
saturated in each of the 15 s. In the last row, each drain starts before the earlier replicas are back. That the few remaining ones are saturated is inferred; it was not traced.

**Failed attempts.**

- Using 32 takeover slots instead of 192 on a saturated core during a recovery too. In the third row, writes over 300 ms fell from 68,617 to 39,553, but the slowest took 13.2 s.
- A minimum pace of 200 moves a second instead of 40, so that joins relieve a busy holder sooner. The last row still failed 97,790 writes.
- No takeover of an idle key on a saturated core while any request waits for one, since a Java client keeps the backlog to itself. In the first test, the writes over 10 s fell from 1,667, 1 and 1,189 to 1,385, 0 and 864 with three seeds.
  The slower survivor takes over 80 keys a second, and requests name 190. In the second test all four replicas drain at once, and none runs for 6 s.

**Test.** `SaturatedFleetTest`, two expected failures
