# The window of a pair's messages, and the permits of a receiver

## Problem

A receiver kept at most 1,024 receipts for each sender, and refused further messages, while the sender retried each message by itself. So [a crash stalled a busy pair](../../bugs/fixed/time/busy-pair-stalls.md),
[one failing message blocked it](../../bugs/fixed/time/failing-message-blocks-pair.md), and [a stalled receiver took all permits](../../bugs/fixed/time/stalled-receiver-delays-messages.md).

## The window

A sender attempts only its first 1,024 pending messages to a receiver. Within 1,024 sequences of the first, an attempt is as before. A later one also lists the pending sequences below its own,
and the receiver stores the union of all that it has learned. It then has under 1,024 receipts on each side of the highest such sequence, and refuses nothing.

A message outside the window is postponed to the latest next attempt in the window. Messages with one due time sort by sequence, so the backlog then follows in order. The sender stores nothing new, and to a holder of 0.3.0 a postponement is a backoff.
The receiver stores the list only at feature level 4, since such a holder would ignore it and apply a delayed attempt again. Below that level it still admits every sequence within 1,024 of the first, which ends the stall after a crash.

Only the chosen option was built.

| Option | Verdict |
| --- | --- |
| A window of 1,024 sequences from the first pending one, and failed completions stored at the sender | A message that its receiver cannot apply would still block the pair |
| Slots, each with one receipt | Waiting messages need a queue of their own, and every pair keeps a receipt for each slot that it has used |
| One entry for each receipt, without a bound | One failing message lets them grow forever |
| Refuse attempts that started before a version, in place of the list | A sender that has lost writes passes that version again, and its message is applied twice |
| Wake the next message at each completion | It scans 1,024 entries for each completion of a backlog |
| **The first 1,024 pending messages, with a list** | Chosen |

At first each postponement was a write, and parsed the window. A scenario with 2,000 messages behind a full window took 20 s of CPU. With up to 129 postponements in a write, it takes 6 s.

## Permits

A receiver starts with 16 permits on a replica, and gets one more for each response, up to half of all. A slow failure leaves it one. Its senders wait in order, and meanwhile attempt any other receiver's message among their next 128.
After 1 s without a response, its messages are postponed for as long as it has been silent, up to 35 s.

A fixed half for each receiver failed: one sender with backlogs for three stalled receivers spent its 128 permits on each in turn, for 5 s each.

## Upgrade

On real processes, two replicas of 0.3.0 took 5,200 transfers of four pairs, each behind a failing refund, and credited 4,092. After a rolling upgrade with two kills and 2,800 more transfers, all 8,000 were credited once, 47 s after the rise to level 4.

## Costs

- Many senders on one replica have 128 attempts to one receiver in flight, where they had 256, and a burst needs three round trips to get there.
- After a stall, a receiver's backlog resumes within the length of that stall, or 35 s.
- With N failing messages in a pair, each attempt reads N ids, and each receipt rewrites N sequences.
- `benchmarks/transfers.py URL 2 64 10` gave 655 to 797 transfers a second (median 722), against 735 to 918 (805) at 39132580, in seven alternating runs on four busy cores. The newer build also had other changes.
  In three runs of the newer build and one of the older, the credits ended 10 to 14 s after the load. The one such run that recorded its holders had both organizations on one replica; the cause was not traced.
