# Id records have their round and a submission tag

**Problem.** A first submission was answered `duplicate` if its answer was lost with its holder, because submission ids were only in that holder's memory.
A duplicate had a later round after 128 writing rounds, because a head kept 128. See [the bug](../../bugs/fixed/state/inexact-duplicate-answers.md).
Request ids are most of the stored bytes, so each added byte counts.

## Options

| Encoding | Bytes in a page, without the filter | Result |
| --- | --- | --- |
| Before: 32 fixed bytes | 32 | Has neither field |
| 8 more fixed bytes | 40 | An imported round is a Unix time of 41 bits, which leaves 23 for the tag: one retry in 8 million would be answered `saved` |
| A table of rounds in each run | 37 and the table | Runs are described in the head, which would grow with the rounds of 35 days |
| Differences from the previous record, as varints | About 33 | Chosen |
| Bit-packed columns | About 31, computed | Not built. Most log records have one id, for which the column headers cost more than they save |

The chosen record has 20 bytes of id and hash, three varints, and a tag of 5 bytes. Flags are the low bits of two varints.

**The tag has 40 bits.** A retry that happens to have the first submission's tag is answered `saved`; it is still applied once. At 1,500 retries a second that would happen
once in 33 days with 32 bits, and happens once in 23 years with 40. Dropping the tags of ids older than a day would save 5 bytes of most records. That was not built, since not every old run is rewritten.

**In memory** a record has 44 fixed bytes, so sorting and lookups are unchanged. Size limits still count 32, which is near the stored size. The set of applied submissions, up to 8 MiB and one hash per write, is deleted.

**The level is in the data.** Only a holder or an import at feature level 3 gives a record its round, and a block without any round keeps the old encoding. No encoder needs to know the level.

**What remains of the head's past rounds.** Older records have no round, so the table stays. A head says whether its round started at level 3, and a takeover adds only the other rounds.
The table of a key therefore stops changing, and is empty for a new key. An import counts as such a round, so that an imported id without a round keeps one answer.

**Level 2.** There the tag is only in the holder's buffer. Deleting `AppliedSubmissions` made a resend a `duplicate` after a flush or an unload, which 0.2.0 answers `saved`, and an upgraded cluster stays at level 2 for a day.
So that set remains, and is empty at level 3. A write enters it once it is saved, since a takeover can discard the writes that it has run for its head.

## Measurements

Encoded bytes for each id with a timestamp, from synthetic records at version 100,000. A page's filter adds 2.25 in both encodings.

| Block | Before | After |
| --- | --- | --- |
| Page: 6,480 ids of one day | 32.0 | 32.5 |
| Page: 65,536 ids of one day | 32.0 | 33.0 |
| Page: a key at 50,000 writes/s | 32.0 | 30.9 |
| Log record with one id | 34 | 38; 44 for an imported key's round |
| Log record with 50 ids | 32.1 | 28.3 |

The heap was computed, not measured: 12 more bytes for each id in a buffer or a cached block, unchanged filters, and up to 8 MiB less for the deleted set.

`ExecutionBenchmark`, second `submitAll` pass, alternately on four cores of a busy machine: 3.84, 3.99 and 3.51 µs of CPU per write before; 3.07, 3.50 and 4.66 after. The difference is within the noise.
