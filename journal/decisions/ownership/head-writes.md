# Waiting writes in the takeover's head put

## Problem

A write that meets a handoff waited for three serial puts: the rest of the release's commit, the head put, and a commit at the successor. About 6% of the bracketed writes
meet one (calculated), so they set the bracketed p99. After a crash, every waiting write paid the last two.

## Choice

The takeover runs the waiting writes on the replayed state at the new round, and the head put saves them ([rule 22](../../../docs/protocol.md#safety-rules)).
Such a head equals a takeover, a commit and a checkpoint in one put, except that no log has the acquire yet. Three conditions follow:

- **The ended round's log must list the key.** Otherwise a crash before the acquire leaves saved entries that no log lists. New keys therefore still need a commit. For [idle and imported keys](idle-keys.md#the-first-write), the due index replaces the listing.
- **The writes must not change the next due time.** The first design lacked this condition. A recoverer offers a key by the due time in its listing, so a timer that only the head has
  could fire a minute late. If a write changes it, the state is replayed again and the head gets no write.
- **The round's feature level is fixed before the writes run.** The takeover may wait for a page in between, and a head of level 3 promises that its ids have rounds.

The previous release reads such a head correctly: its versions, ids and past rounds are all in the usual fields. Only the audit needs `new_write_count`, so the rule also holds at feature level 2.

| Detail | Options | Chosen |
| --- | --- | --- |
| The first write misses a page | Put the head beside the read, then commit: about 33 + 51 ms. Read first, then put: about 19 + 30 ms (medians, calculated) | Read first, for at most 250 ms |
| The state's base version | Move it in place, which needs a second kind of checkpoint; or decode the new head | Decode it, so the served state is the stored one. Heads over 1 MB get no writes |
| Other outcomes than a new write | Answer them from the head's state; or run them again | Run them again, so rule 7 has one implementation |
| The offer and its blocked writes share a message | | The head put starts one event after the offer |

## Gain

`simulate --deploy 16 --restarts 3 --keys-per-replica 1500 --faults crash` at a25452d2, with seeds 21 to 23, and with the rule as the only difference. No write failed.

| Figure, ms | Without | With |
| --- | --- | --- |
| Steady p99 | 89; 87; 83 | 89; 87; 83 |
| `handoff` p99 | 106; 100; 109 | 95; 90; 97 |
| Bracketed p99, of about 580 writes | 134; 124; 126 | 106; 109; 115 |
| A crashed replica's keys in the first second, p50 | 148; 133; 143 | 89; 89; 89 |
| The same, p99 | 251; 236; 266 | 192; 196; 214 |

The rule's own gain was not measured on real processes. In a trace of four replicas, about half of the writes that met a handoff were saved in the head.

## What remains

The bracketed p99 misses 100 ms by 6 to 15 ms in these runs. A write that arrives during the head put still waits for the rest of it, up to 58 ms in that trace, and then for a commit.

| Option | Result |
| --- | --- |
| No limit on the head puts that are hedged at once; today one in 100 ms | Bracketed p99 100; 103; 135 ms with the same seeds. Inconclusive, and a saturated store needs some limit |
| A hedge that contains the late write, racing the first put | Not built. It halves the tail of about 3% of the bracketed writes, or about 2 ms of the p99 (estimated), and needs two states for one takeover |
| Commit beside the head put | Not built: a log may have no record of a round before its head |
