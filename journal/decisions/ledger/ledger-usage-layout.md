# Layout of usage in an organization's state

## Problem

An event adds to a meter's total and to the unbilled usage of its quarter hour. Every entry that it writes
goes to the log, and every entry that it reads can miss a page, which costs a store round trip.

## Options

These were compared by counting reads and writes; only the last was built.

| Layout | Steady event | First event of a quarter hour |
| --- | --- | --- |
| A total entry, and one entry per quarter hour | 2 reads, 2 writes | Reads a name that does not exist, which can miss a page |
| One entry per meter with all unbilled quarter hours | 1 read, 1 write that grows to about 3,000 slots in a month | The same |
| Older quarter hours grouped by day | 1 read, 1 write | Reads the day's entry, which can miss a page |
| **One entry per meter with the two newest quarter hours** | 1 read, 1 write | 1 more write, and no more reads |

## Choice

The last. `MeterEntry` keeps the invariant that a quarter hour has its own entry only if it is older than
both slots, so an evicted slot is written without a read. Only an event that is older than both slots reads
a second entry. The entry stores `billed`, not `unbilled`, because that is one byte until the first invoice
and an event never changes it. With 1,800 events over two quarter hours the value has 12 bytes
(`LedgerTest`).

I first kept one entry per quarter hour until it was billed, and guessed that an invoice could afford that.
It could not: an invoice runs on the protocol thread. `MeterHistory` now merges a day's entries when the
slots leave that day. That is one scan per meter and day, which can miss a page, at a time of day that
depends on the key.

One run each, through HTTP, with a month of events in every quarter hour, on a shared machine at a load
average of 34 to 42. The 10-meter invoice was the JVM's first, so it includes class loading.

| | One entry per quarter hour | Merged by day |
| --- | --- | --- |
| Invoice for 10 meters | 0.41 s | 0.21 s |
| Invoice for 100 meters | 1.04 s | 0.16 s, of which 73 ms on the protocol thread |
| Log bytes of that key after the invoice | 6.4 MB | 0.29 MB |

`BigDecimal` is the only arithmetic. It computes in a `long` until that overflows, so a separate `long` path
would have been the same logic twice.

The command's input is the canonical encoding of the event, so the library's default request hash makes a
respelled retry a duplicate, whichever interface sent it.

## Everything else is protobuf

The first plan was JSON through Jackson's data binding. That would load the library on the protocol thread,
in the first invoice after a deploy, while the replica has to answer pings. Protobuf is loaded already, and
gives the stored values a way to evolve.

## Month end

The layout above failed at the design load. `benchmarks/failover.sh month-end` on one 512 MB replica ran 1,845 of 5,000 invoices, with a
full heap and 1,393 failed writes: each invoice deleted about 80 entries per meter, at 200 bytes of heap each. 1,700 meters exceeded the
limit of 50,000 scanned entries. Names sorted by meter also made every flush rewrite one page for every three meters.

Only the last option was built. The others were compared by calculation.

| Option | Why not |
| --- | --- |
| Range deletion in the state | The invoice still reads and sums 18 KB per meter and month, and page puts do not change |
| Bill `unbilled` minus the usage after the period, with a watermark | Free at month end, but a catch-up or a late invoice reads all later usage |
| Append-only chunks with prefix sums | Late events in random order are never merged, so the size follows the events |
| One entry per day, rewritten each quarter hour | 12 KB of changes for 50 meters, so nearly every checkpoint writes a page |
| **A six-hour block, day entries sorted by day, and an index of daily sums per meter** | A new quarter hour now reads the block, and a late event reads two more entries |

An invoice rewrites the index, the block and at most one day. Billed days are deleted four at a time, by the meter's new days and by later
invoices. A cleanup timer would be prompter, but adds writes, and would pause every imported organization. All blocks of a key close together,
so its changes overflow the head's buffer in about two checkpoints of twelve.

Format 1 is not migrated, since that would cost what the old invoice did. Its entries only ever lose their oldest slots, so one time per meter
says which are billed. The first invoice after an upgrade still reads them all.

| | Before | After |
| --- | --- | --- |
| Page puts per million writes, request ids included (`model --keys 100 --rate 7.5 --meters 50 --warm-up-seconds 86400 --seconds 172800`) | $0.247 | $0.023 |
| Invoice job over half a month of 1,700 meters, through HTTP, cold and then warm, busy machine | Not run; a month was refused | 1.19 s, 0.37 s |
| The same over half a year of 150 meters | Not run; a year was refused | 0.34 s, 0.25 s |

Known weakness: the index of a meter that is never billed grows by about 9 bytes a day, and is rewritten four times a day. A level of
monthly sums would bound that.
