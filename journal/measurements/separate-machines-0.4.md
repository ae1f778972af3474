# Release 0.4.0 on separate machines

## Questions, written before the runs

No release has run at the reference scale. 32 cores cannot give 400 replicas a core each, and the simulator has no compiler, collector, TLS or kernel.

| Question | Why one machine cannot answer it | Smallest fleet |
| --- | --- | --- |
| 1. Do the scripts work on separate machines, and can three replicas share one machine's network tunnel? | Loopback has no tunnel | 6 replicas, for minutes |
| 2. At 400 replicas, are the totals exact, does no write fail in a deploy, is no healthy replica sealed, and does every key accept writes within 10 s of each fault? | The hottest key, a joiner's connections and the takeover of a third all grow with the fleet | 400 replicas, once |
| 3. Where do a handoff's and a failover's milliseconds go at that size? | The same | The same run |
| 4. Do 1,000 replicas start, with bounded connections and gossip? | 1,000 JVMs do not fit | The same machines, briefly |
