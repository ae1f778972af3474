# Features at ten times their size, and a review of replaced checks

The machine was shared, at load averages of 16 to 88. docs/performance.md and performance-features.md have the current figures.

## Cold reads paid one round trip per page

A warm call of any feature took at most 0.6 s, but two cold ones took over 4 s. A listing reads in scans of
four entries, since each may have 8 MiB, so the readahead that follows a scan's limit never started. A
transaction stopped at its first missing leaf. Both ran again for each of about 160 pages.

| Cold call, Java client | Before | After | Change |
| --- | --- | --- | --- |
| List 1,000 entries | 609, 681, 710 ms | 379, 248, 289 ms | Readahead grows with the request's misses: 0, 3, 15, 32 leaves |
| List 10,000 entries | 4,349, 4,629, 4,404 ms | 1,786, 1,340, 1,442 ms | The same |
| Transaction, 100 conditions | 487, 536, 567 ms | 143, 182, 174 ms | `StateView.prefetch` |
| Transaction, 1,000 conditions | 4,112, 4,102, 4,206 ms | 391, 302, 315 ms | The same |

Each figure is a median of three or five calls; the builds ran alternately. Neither change is on the other's
path. A first miss still loads one leaf, so a short scan costs what it did. Longer scans in the listing would
have been simpler, but 64 values of 8 MiB do not fit the heap. `prefetch` loads no value pages for that reason.

The worst remaining gap was `orgs` and `jobs`, at 650 organizations a second (since changed: fleet-listings.md). I left the reader's concurrency of
16 alone, because each read may hold a key's pages in a serving replica's heap, and I had not measured that.

## A time limit per timer turn did not help

With a job due on all 80,000 keys, write p99 was 309 to 440 ms against a target of 300. I guessed that 20
firings of uncompiled code blocked the protocol thread, and ended each turn after 2 ms.

| Replicas | Write p99 without the limit | With it | Lateness p99 without | With it |
| --- | --- | --- | --- | --- |
| 3 | 158, 178, 145 ms | 156, 176, 155 ms | 2.85, 2.83, 2.87 s | 3.13, 3.36, 3.10 s |
| 16 | 440, 309, 350 ms | 379 ms | 4.67, 3.83, 4.60 s | 4.25 s |

It gained nothing, and was not committed. The load per replica is equal in both rows, so the burst of 16
JVMs on shared cores is the likelier cause. I did not profile it.

## Review of replaced checks

| Check | Weakness | Now |
| --- | --- | --- |
| Job deadline | Any execution on any key restarted it, saved or not, so one key could starve behind another and a livelock never timed out | Per key: 20 s plus 0.25 s for each of its own saved writes, at most 1,000 |
| Page garbage | Twice all reachable bytes, although only merges of id runs may wait | Twice the id pages, and none below four runs. A new mutant leaks one page per checkpoint, and seed 1 catches it |
| Crash loop garbage | A minimum over ten rounds, which tolerated a slow permanent leak | Every orphaned page is gone 15 rounds later |
| Pause of a cold holder | 3.5 s is the design's bound, and a real miss of the 2 s target. The warm case had several times the activity that ends the extension | A further case requires 2 s after 2.3 s of writes. The miss is documented; the extension stays, since it guards against seals without a fault |
| `duplicate` of itself | Allowed without any fault, and such a write's round was never checked | Refused once membership is stable, and part of the round order |

The stricter checks found no bug: 15,000 seeds, seed 41756 and a 30 s acceptance run pass. My first pause case
used 25 writes and failed at 2.97 s. I had counted writes where the rule counts busy time.

## Bugs in the tools

- With a class archive, the launcher's `-Xlog:cds*=off` reset the GC log's decorators, and `bench` silently
  omitted the heap and pause figures.
- `--replica-flag=--warm-up` was refused, because `bench` has a flag of that name.
- The growth sampler first took the store's URL from a warning in a replica's log and exited, so the 30-minute
  run has no sample before minute 7.
