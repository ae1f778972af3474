# The warm-up omitted its failover when the CPU was contended

**Found by** CI on 32 loaded cores. In `FailoverClassLoadingTest`, one of three replicas had not loaded the failover's classes before the kill. That run kept no replica log.

**Reproduction.** With 8 warm-ups at a time on four cores, 48 of 48 loaded those classes. With 24 at a time, 2 of 24 did. One temporary replica missed its start timeout of 10 s,
and 21 warm-ups missed the one deadline of 10 s that the spill and the segments shared.

**Causes.** The timeouts were meant for a stuck step, but ended a slow one. Nothing checked that the kill had met an attached log with keys. And `bench` assumed that a warm-up ends before its fault.

**Fix.** Each step has 60 s. The warm-up waits until the successor holds all keys, and repeats the failover unless it fenced a stream and took over a key. The temporary replicas have fixed weights.
`bench` starts its load once every replica has logged the end of its warm-up. With 24 at a time, 24 of 24 then loaded the classes. One needed a second failover, because its holder had given up its keys after a store timeout.

The test's other assertion allows 60 classes in the second after the kill. Beside four to eight busy loops, 18 replicas loaded 0 to 12.

**Wrong guess.** That a few busy loops would reproduce it. They only double the warm-up's time.

**A second cause** failed the same test again, with only the class of ranged reads missing. The warm-up killed its holder once the gauge `log_runs` was positive, but that gauge counts a run before the stored root lists it.
In 2 of 120 warm-ups, ten at a time on a busy machine, the first failover read no run. The warm-up now checks the outcome: its store counts the GETs of runs, and the failover is repeated without one. Both second failovers read a run.
