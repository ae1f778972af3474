# Separating the ledger's entries from an application's

## Problem

The ledger stored meters as `m` plus the name, in the same map as an embedding application. On the released build an
application entry `max_seats` made `Usage.READ` fail with `unterminated varint`, and an export summed the entry `members` as a
meter `embers`. Timer ids, outbox listings and `clear()` were shared too. Stored keys have both kinds of entry and no record of
who wrote which.

## Options

These were compared on paper; only the last was built.

| Option | Why not |
| --- | --- |
| Rename a key's entries in its first write | A key can have 256 MiB, and a query cannot write |
| The ledger keeps its names, and applications move | Each event would have to classify its meter, and the classifier would have to follow every later change of the ledger |
| A prefix inside the ledger's name constants | The smallest change, but an application that stores users' text as names can spell the prefix |
| A flag per key for "has no old entries" | Old keys need a fast path anyway, so it would be a second mechanism |
| Both sides write under a prefix, and read an old entry where it is if its value says that it is theirs | Chosen. Nothing creates an ambiguous entry again, so the classifier is final |

Only names that the old ledger could have used get the application's prefix. Two kinds stay unprefixed: the usage history, which
the ledger writes without a read and whose names nothing else resembles, and the meter count, which is the evidence for the meters.

One case cannot be decided: `N` on a key without invoices is an erased organization's invoice number or an application's counter.
Both sides see it, and the first write gives each a copy.

`clear()` keeps its constant time on a key without namespaces. Beside one it deletes entry by entry, since the state has no range
deletion. Erasing an organization still removes the application's entries: leaving them would be a leak.

## Cost

`Usage.RECORD` through `ApplicationRunner` on one thread, without log or store: the median thread CPU per event over 1,500 batches of
2,000, in six alternating runs. The 32-core machine had a load average of 37 to 47, so only "not slower" follows.

| Build | Nanoseconds per event |
| --- | --- |
| Before | 918, 1,094, 1,289, 950, 1,059, 1,068 |
| After | 807, 823, 724, 971, 785, 755 |

A write that follows a read of the same name reuses its stored name, so it needs no second validation and no lookup.

The prefix adds 2 bytes to each logged meter. A read of an absent contested name, and a write of one without a read before it, look
at one more leaf.

## Wrong guesses

- That a value which decodes as a meter is one. `ann,bob` does. A meter with fewer than two slots must also have exactly its slots'
  usage unbilled, and the key must have a meter count.
- That the classifier could live in the ledger. A `StoreReader` runs the application's queries with no ledger registered.
