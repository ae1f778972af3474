# The soak has little margin to its latency bound

CI checks that the p99 of the soak's small writes is at most 300 ms, so 45 of 4,500 may be slower. At fe5156d6 five runs on an idle machine with 32 cores gave 199 to 311 ms.
Four causes are [fixed](../../decisions/http/soak-latency.md). At 8f1a0ff6, three runs side by side on ten idle cores each then gave 192, 244 and 197 ms. On four cores of a busy machine it is 290 to 680 ms. These remain:

| Cause | Writes over 190 ms | Slowest, ms |
| --- | --- | --- |
| A young collection copies 60 MB of stalled uploads to pages that the virtual machine's host has yet to supply, and takes 200 to 270 ms | 5 to 41 | 513 |
| 22,000 late events for 20 keys keep two protocol threads 60 to 75% busy for a second | 10 to 40 | 430 |
| An 8 MB value is checked as JSON on the protocol thread | 4 to 8 for each value | 475 |
| The kill | 5 to 10 | 380 |

A transaction now checks its values after its reads, so the runs that a page miss discards no longer do. With 8 MB of numbers, such a run took 27 ms of CPU and takes 1.4 ms
(medians of 21; `TransactionValueCheckTest`). The last run still takes 26 ms, since the holder cannot trust a Java client's value, and the core decodes inputs on the protocol thread. The soak was not timed with this change alone.

**It failed CI once at 67738c39, with 407 ms**, and had passed at 79652e24 with 176 ms. Four runs side by side on eight cores each then had 613 ms at 79652e24, 871 at 25ca33cd, and 693 and 1,686 at 67738c39.
Two minutes later, on 16 cores each, c0f3bc44 had 178 ms and 67738c39 had 200. The median was 59 ms in the failed run, against 47 to 52 in those that passed. So a slow host is the likely cause, but it was not traced, and a smaller margin is not excluded.

**Since 35efa873**, single writes [overtake a burst](../../decisions/http/soak-latency.md#bursts-over-a-few-keys) in two queues, and large values cost less. Twelve runs on eight cores each had 188 to 223 ms, against 199 to 366 alternately before.
No run had more than 13 of the 45 slow writes. Both causes at the end of this file remain, and so does the backlog within a link's window, of about 100 ms.

## Attempts that failed

At 39132580 five runs had 199 to 250 ms, beside other work. No collection took over 60 ms in the four whose logs were read, so page faults were not the cause there.

| Attempt | p99, ms | Outcome |
| --- | --- | --- |
| Defaults | 227; 250; 235 | |
| `-XX:+AlwaysPreTouch`, and a heap that never shrinks | 204 | One run each, within the spread of the defaults on quiet machines |
| Only a heap that never shrinks | 199 | |
| No SHA-256 of bodies, alternately with the defaults on six idle cores | 255; 190; 188, against 285; 229; 204 | An upper bound for a cheaper digest. The slow writes remain, so the signature keeps covering the body |

The stages of each small write over 150 ms, in a later run with 205 ms, show two causes. Both grow in proportion on a slower host.

- **Large commits.** Each late event rewrites its meter's index of days, and adds about 250 bytes to its commit, which segments and roots repeat: they reach 1.4 and 2.2 MB. During that burst, segment and root puts take 80 to 145 ms in place of 30, and small writes share them. A smaller record would change the format of the history. A limit on a stream's bytes was not built: by calculation, it would slow such a burst several times.
- **Values of 8 MB** block a protocol thread for 100 to 180 ms, about ten times in a run. The soak's processes have only the first compiler tier, as a one-core replica has.

The bound, the workload and the seed are unchanged.
