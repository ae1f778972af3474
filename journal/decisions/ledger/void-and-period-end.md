# Returning usage on void, and the end of a billing period

## Problem

Both were reproduced on real processes at c3e1efa. Five units invoiced at a wrong price, voided and invoiced again gave a
total of 0. An event of 7 units followed by an invoice with `usage.before` of now gave 0, not 700, because `before` was rounded
down to a quarter hour. The two are one design, since a void must say *when* the returned usage happened.

Constraints: an event may not get slower or write more than a few further bytes, and what a void needs may not grow with the
number of stored periods, because a month-end invoice already deletes about 80 entries per meter.

## The end of a period

| Option | Cost | Result |
| --- | --- | --- |
| Store each event | An entry per event | Exact always. Not built |
| Round `before` up | None | Bills events of the next period. Not built |
| The latest event time per meter | 1 field | Wrong for 23:59:59 once the next day has traffic. Not built |
| **The latest event time per quarter hour** | Up to 3 bytes per slot | Exact unless that quarter hour has a later event, which the invoice reports |
| Also the earliest time | Up to 3 more | Would only remove needless reports. Not built |

The time is a negative varint after the quantity. Distances between slots are positive, so format 1 needs no tag and no migration.

One meter, with an event every 20 s on average for 30 days; and 500,000 events over 20 meters in one transaction, best of 10, in
three alternating runs on a shared machine at a load average of 20:

| | c3e1efa | With times |
| --- | --- | --- |
| Meter entry, which each event writes | 14 bytes | 19 bytes |
| All entries of the month | 10,297 bytes | 17,880 bytes |
| Command time per event | 315, 219, 192 ns | 204, 296, 206 ns |

The times do not differ beyond the noise. The history is 74% larger, which is the real price. Whole seconds would save at most one byte per slot, but would defer a quarter hour for `23:59:59.999`, a common spelling of a period end.

Deferral is per meter. Rounding the whole invoice down would keep `usage.before` as its only signal, but one busy meter would then
hold back all others.

## Voiding

| Option | Result |
| --- | --- |
| Keep the slots on the invoice, or keep billed history | Exact for any later `before`, but grows with the periods |
| Add the quantity to the slot of its latest event | My first plan. One later event in that quarter hour makes the slot indivisible, so the corrected invoice with the same `before` would bill nothing |
| **One sum per line, with its time span, in an entry of its own** | Constant size. The same or a later `before` bills all of it |

An earlier `before` cannot divide such a sum. It is deferred and reported by the rule for quarter hours, so both use one class,
`UsageSplit`. Refusing that invoice was the alternative, but an invoice job would then fail for good.

An invoice of format 1 has quantities and no times. Its usage is returned as ending at its `before`, or at its creation if that is
earlier, since format 1 accepted a `before` years ahead.

The simulated and the chaos workload relied on a future `before`. The first now places its events before a fixed past time. The second
uses 50 s ahead, and the checker compares only the totals for an invoice that was answered later than that.
