# Expiry of request ids

## Problem

Ids expired by the key's age, monotonic time summed over its holders (`journal/decisions/state/request-id-index.md`). The age stood still
between a key's last write and its next takeover, and only a write led to a checkpoint. So a key with one upload and one deploy
a day kept its ids for 71 days and more, a key that stopped writing kept them for ever, and a restore made 35 days of ids recent.

## Which clock

The options were compared on paper. The constraint: one wrong clock must not drop an id inside its window.

| Option | Verdict |
| --- | --- |
| The holder's wall clock | A forward jump drops everything |
| Pass the current age in a handoff | Loses the time at each crash and each stop of the whole fleet |
| The newest timestamp that the key has accepted | Stands still for a key that stops, and ids may have no timestamp |
| The holder's clock and the store's `Date` header | Chosen. A run is stamped with the later of the two, and expires by the earlier |

My first design kept the age, and used the two clocks only to credit the gaps. That has the same exposure, since both clocks
jumping together would credit a false gap. So the age is deleted, with its three or four bytes in every log record. A run of format 1 is
converted when it is opened, as if the head had just been written, which errs toward keeping it.

Two clocks were not enough: a jump of both dropped ids. The cluster's clock is now a third (`journal/bugs/fixed/time/clock-jump-expires-ids.md`).

## Idle keys

The holder computes the next expiry at each takeover and checkpoint. It forces a checkpoint 25 hours after that, so a key that is
written daily needs no extra one. Ids that have been in a head for a day are flushed, since only runs expire. A key with a single
write costs three checkpoints and one page in its life, against one checkpoint before. An imported key that never gets a request has no holder, and keeps its ids.

## Restores

A timestamp does not show when its id was saved: a late event may be minutes old, and is then matched whatever its timestamp.
An export therefore marks the ids of runs that are no longer recent. An import writes those in timestamp order, in runs of a day
or at least 512 KiB. A version threshold would be smaller than a mark on each id, but runs of format 1 do not have their versions.

An export of format 1 and a migration have no marks. Their ids are recent for 24 hours after the import, and then expire by their timestamps.

## Figures

Real processes under libfaketime: 17,000 events on each of 45 days, with a new replica each day. One run each.

| | Before | After |
| --- | --- | --- |
| Days of ids after 45 days | 45 | 35.04 |
| Filters that the first 1,000 events load after a restore | 12, with 1.8 MB | 1, with 42 KB |
| Ids after 40 more days without a request | 765,000 | 629, and none three days later |

No replica ran during those 40 days, so the 629 were still in the head, and had to be flushed first.
