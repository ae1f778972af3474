# Charging once across restores and settlements

## Problem

Reproduced on real processes at c3e1efa, with a provider that repeats its first answer for each `webhook-id`:

| Input | Result |
| --- | --- |
| Export, collect, restore, create another invoice, collect again | Two ids, since the id included the invoice's number |
| The same with a late event | One id for 700 and then 5,700, which ended as paid |
| Settle as declined during an attempt of 3 s, collect again | Two charges, and no trace of the first |

## The id

It now covers the organization, the invoice id, the collection count and the erasure count. The number had one use: it survives
erasure, so a reused invoice id got a new webhook id. The erasure count replaces it. A job's id lost the payload for the same reason:
after a restore the run must be recognized, whatever was edited meanwhile.

Keeping the old formula for invoices that format 1 stored helps if the backup has the invoice, and harms if it does not. One formula
is simpler, and a new export after the upgrade closes the gap.

## The amount

A stable id means that one id can meet two totals, and only the provider knows which it charged.

| Option | Why not |
| --- | --- |
| Put the total in the id | A second charge |
| Always require `amount` | Every existing receiver would charge, and then leave its invoices `collecting` |
| Compare `amount` if present | An existing receiver still gets the wrong result |
| Require it in organizations that were restored | Misses one that was created after the export |
| **Require it for invoices created in a restored cluster** | Chosen. An invoice in the backup has its total already, and needs none |

A mismatch fails the attempt and leaves the invoice `collecting`. Reopening it would let a dunning job charge the full total on top.

## Settling

The ledger could not see whether an attempt was in flight, so an outbox entry now stores the deadline. I first wanted to clear it on any
error. But `retry` can overlap a hanging attempt with one that fails at once, so the entry also keeps the deadline of earlier attempts.
Never clearing it would refuse `declined` for the first minute of a provider that answers 500.

A late answer was lost in two places. The library dropped a report whose entry was gone; an outbox can now take it in a late
completion, with the message in the report. And the sender closed the connection after 20 s, before any settlement is allowed, so the
late completion alone would almost never have run over HTTP. A collection's connection now stays open for 5 more minutes.

Asking the provider again after a settlement would survive a crash, but it makes the charge if the first request never arrived.
