# An overloaded fleet stayed overloaded

**Found by** an independent tester, a model, in two workloads on 12 replicas on separate machines. Release 0.2.0 had recovered from both.

**Symptom.** After a starved replica, a burst on cold keys or a deploy, the replicas used two to three times the CPU and saved no more writes, for minutes.
`benchmarks/overload.sh` shows it on 8 cores: five one-core replicas that can save 20,400 writes/s fell to about 3,000, and stayed there under a load of 10,000.

**Cause.** Forwards waited for seconds on the links between replicas, where nothing could expire or refuse them. Resends added copies to the same links, and the answers waited behind them.
The holders then worked for callers who had left, and the backlog filled the heap. [The decision](../../../decisions/http/send-windows.md) has the trace.

**Fix.**

- Each link, of a replica or a Java client, has a `SendWindow`. The backlog waits at the sender, which refuses what cannot finish in time, and does not resend into a full window.
- The HTTP server refuses reads together with events.
- The Java client lets keys take turns, and keeps memory for other keys and replicas.
- A saturated holder proposes its keys to a joiner at once, and the joiner takes them with up to 90% of its CPU.

**Cost.** An overload of a second or two now causes refusals, where it caused only delay. A normal deploy at half of the capacity caused none. A burst on cold keys and a holder in a large fleet [remain weak](../../../decisions/http/send-windows.md#open).

**Tests.** `RetriedOverloadScenarioTest` and `OverloadedServerTest`. All cases of the former failed without the fix, except `sendsQueuedForwardsAfterReceiptsWereLost`, which guards the window itself.
