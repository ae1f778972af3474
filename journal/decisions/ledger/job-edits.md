# Editing a job, and catching up

## Problem

On two real replicas with a faked clock, the released build did the following. The second column is the same script now.

| Input | Before | After |
| --- | --- | --- |
| Monthly job, UTC to New York at 02:00 on the 1st | Two invoices | One |
| UTC to Tokyo at 20:00 on the 31st | None | One |
| `Etc/UTC` for `UTC`, with four runs due | None | Four |
| A new quantity on a completed one-time job | Two runs | One |
| An hourly event job and a daily invoice job after a pause | 100, 100, 100 | 2,400 each |

An edit restarted the schedule from the current time. A late run's timer was set for 100 ms after the previous run, so the
jobs of a key took turns, whatever their scheduled times. The options below were compared by argument.

## Which action a due run applies

| Option | Verdict |
| --- | --- |
| The new one, as before | A month-end backlog takes up to 30 s, so a price changed at 00:00:05 would apply to last month on some keys only |
| Run the due runs in the edit | Unbounded, and wrong in a pause |
| Refuse the edit while runs are due | A failed job could never be repaired |
| Keep the old definition for them | Chosen: the result does not depend on lateness. A failed or cancelled job takes the new action, so that it can be repaired |

## Where the new schedule starts

| Option | Verdict |
| --- | --- |
| The run nearest to the old next run | Wrong for a daily job when the zones are over 12 hours apart |
| One run for each calendar month, week or day | Changing `L` to `1` on the 10th would bill the 1st at once, a day after the 31st |
| The same local time if the patterns are equivalent, and one run for each local date otherwise | Chosen |

An hourly job is the exception: by local time, a move to the west would skip hours that pass.

A cancelled job that is put again resumes its due runs only with an equivalent pattern. Tools that replace by deleting and
creating then lose nothing, and an operator who corrects `* * 1 * *` does not get 1,440 invoices.

## Order

A timer is now due at its scheduled time, so the library's due queue gives the order.

The first version dropped the limit of ten runs a second, since a key's later jobs must now wait for a catch-up. That was a
wrong guess. In about 3 s of a clock one day ahead, a job of every minute ran 335 times, against 36 before, and seed 5388
(at `f8d80fd`) left 439 early webhooks undelivered. An early run cannot be undone, and a slow catch-up only costs time. The limit
is back, in the holder's memory and on its monotonic clock, where it cannot change the order.

An event job is due 1 ms late. Otherwise its event at 00:05 would share a quarter hour with the usage that an invoice of
00:05 bills, and defer that usage.
