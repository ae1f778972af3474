# Checking promises from outside

## Problem

Real processes must be checked against every promise, for 30 minutes and from several machines whose clocks
differ by tens of milliseconds, while an acknowledgement takes about 60 ms.

## Decisions

- **No linearizability search.** Answers carry versions, so the order is given, and the check is a sort and a
  prefix maximum per key. A general search was not built.
- **Disjoint keys per recorder**, not an allowance for clock skew. An allowance of 50 ms would hide a read that
  is stale by one commit. With disjoint keys each comparison uses one monotonic clock, and files need no merge.
  The cost: two machines never race on one key. One recorder still sends to all replicas.
- **Refused events are not resent.** A retry would make an applied "unavailable" look like a duplicate. Events
  with an unknown attempt are retried through refusals, so that totals stay exact.
- **Each job has its own key**, since a second job's request would wake the key for the first.
- **The audit replays the simulator's `StoreAudit`**, which shares only the decoders with the replica.
- **Proxies, not network namespaces**, which need privileges or user namespaces. A replica advertises one
  address to all peers, so the proxy finds the source of a connection in `/proc`.

## Wrong guesses

- One availability test at the end of the run. Deploys in between would repair a stalled key, so a 30-minute run
  tested promise 5 once. Faults now stop every 2 minutes.
- One scan of `/proc` per new connection. With 44,000 sockets on the shared machine, reading the table took 0.4 s,
  scans queued up, and partitions planned for at most 15 s lasted 19 and 22 s. One scan now serves all waiting
  connections, and neither store connections nor the end of a partition wait for it.
- Binding a proxy's port straight after closing it failed once with "address in use". The proxy now waits for the
  selector's next poll, in which the JDK releases the socket.
- `Process.onExit()` for a process that exited long ago. It waits for the pid, which on a busy machine belongs to
  another process or thread by then. One run waited 6 minutes while killing its replicas. The 30-minute run
  hung there too, after its replicas were dead; a thread dump showed that wait, and its final reads were taken with
  `chaos read-store`. The future is now created at the start.

## Does it catch a real fault?

With the emulator switched to `ignore_if_match` after start-up, a 25 s run with pauses and partitions gave 580
violations of 11 of the 15 properties, among them lost writes, forks, stale reads and a double charge.

## Runs

The 30-minute run and the month end in `docs/chaos.md` ran at commit "Test that check detects each kind of
violation", so each tested availability once, at its end. No run found a violation in the product. Latency findings:

- A request that enters a replica that cannot send to any peer waits for the end of the partition or for its 10 s
  deadline, even after that replica has sealed itself.
- Two replicas cut from the store together look like a store outage, and the first was sealed after 7.8 s.
- In the month end, with 16,000 keys per replica on a loaded machine, logs were sealed as `suspected` without a pause
  or partition, one of them 2 s after its replica joined. The cause was not found.
