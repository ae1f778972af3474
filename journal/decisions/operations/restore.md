# Restoring: damaged exports, rounds, rejected keys and pauses

Each problem was reproduced on the released build, except where noted. Options were compared on paper.

## Proving an export complete

The first two of an export's four lines imported with exit code 0.

| Option | Verdict |
| --- | --- |
| One hash of the file | Cannot say which organization is damaged, and cannot resume from a checkpoint without reading the file again |
| A second file with the manifest | Gets separated from the backup |
| A checksum in each line, and a last line with their count and sum | Chosen. A sum is one number in the checkpoint, and the sums of partitions add up |

An old export has neither. Its import builds every state without a store first, and compares what the ledger stores twice. My first
version of that check missed an invoice whose number was damaged to 0: the entry was simply classified as the application's. A
missing line, a changed id and a changed byte of an application's value cannot be found, so the import warns.

## Rounds after a restore

An imported key started at round 1, below what its source had stored in external systems.

| Option | Verdict |
| --- | --- |
| Export the round and add a margin | Old exports have none, and the source keeps counting after the export |
| The Unix time in milliseconds | Chosen: a round takes a store round trip, so rounds grow more slowly. It fits a JavaScript number |

I first missed the keys that the source creates after the export. The `cluster` object therefore has a first round for new keys.
Imported pages are named with the round after the replaced head's, not with the new one. Otherwise the pages of an import that loses
its put would be above the head's round, and nobody would ever collect them.

The PostgreSQL example raises the row's round in its first read. With the statements changed to raise it only in writes, its test
has all 20 updates of the stale holder accepted.

## Importing over rejected requests

One `outside_window` creates a head with a live holder, and the importer may replace a head only after its round has ended.

| Option | Verdict |
| --- | --- |
| Create no head for a write that will be rejected | Does not cover existing heads, crashes or saved rejections |
| The importer seals the holder's log | Safe, but a migration with many such keys would fence every replica again and again |
| The importer asks the holder over the peer port | An import would need the network and a token |
| The holder releases an idle vacant key, and keeps it in custody without offers | Nothing bounds those keys' memory |
| The holder releases it, and puts a head without a log | Chosen. It also frees the key. The seal remains for a log that makes no progress |

Simulation seed 127 then failed promise 5: a replica at its key limit refused a key that it had given up, as if it were new. Such a
key now counts as one that has had a holder.

### The model

The head without a log amends safety rule 9, so `model/fencing.pml` has three more steps: a holder releases a key without entries and
sends such a head, which may land at any later time; a log drops a key once any later head has named no log; and an import replaces a
key without entries after its round is released or its log sealed. The custody assertion became "some log lists a key with entries,
unless they all come from the import", and the import asserts that it has read every saved write.

| Configuration | States before | States now | Violations |
| --- | ---: | ---: | ---: |
| 2 replicas, 1 version, 3 rounds (`--quick`) | 1.0 million | 2.1 million | 0 |
| 2 replicas, 2 versions, 4 rounds | 22 million | 52 million | 0 |
| 3 replicas, 1 version, 3 rounds | 65 million | 124 million | 0 |

All ten mutants fail, among them the new `MUTANT_GIVE_UP_KEY_WITH_ENTRIES`. The full check took 14 minutes on a busy machine. One process
makes either the import or the store read, so a read that overlaps an import is not covered, nor is the import's jump of the round.
Only the configuration with 2 versions gives up a key that has a saved rejection. `MUTANT_NO_HEAD_RECHECK` needed 10.4 million states
in that configuration, so the mutants now run in the smallest one, where it needs 0.6 million.

## Paused keys

No replica knows a restored key until its first request, and a holder learns of a pause only by reading a page. A paused key's next
due time is now the largest value, which every head and log record carries already. For keys without a holder the import puts a
marker, at one PUT for each paused key. Taking those keys over in the background would have saved the second gauge, but would make a
fleet load millions of keys that nobody has asked for. A single marker for the whole import could not be cleared by resuming keys one
by one.
