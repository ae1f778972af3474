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
