# Delays after a step of the clock

## Problem

Backoffs and attempt timeouts were stored as wall times. A holder whose clock was a day ahead postponed them by a day, for
every later holder too, and parked any webhook that it saw as a day old. On real replicas a webhook stayed parked after the
clock had returned. The simulator knew of this, and excused it.

## Options

These were compared by argument.

| Option | Verdict |
| --- | --- |
| Count delays in the key's monotonic age | Time between holders does not count, and `advanceClock` would no longer end a backoff |
| Detect the step against the monotonic clock | A successor with a correct clock sees no step |
| Inspect each key with a future timer on its takeover | A page load for each key with a monthly job, in every deploy |
| Store each delay's start, and the latest start with the key's due time | Chosen. A start in the future makes the key due, on any holder, with no page load |

Work that is due comes before the restarts. In the other order, seed 5388 restarted the delays of over 400 webhooks before it
delivered one.

It costs one more empty entry for each pending delay. A write that changes no timer or outbox entry copies one number.

A due time that the application computed from `getTime()` cannot be told from a date, and moving a date would fire it early.
Hence `setTimerAfter`.

## The maximum age

The age guards against a second charge, so each doubt parks the entry.

- Unparking every entry on a backward step was the first idea. A clock that falls 12 hours behind would then resend a
  collection that is 30 hours old. Only an entry that was parked through lateness is judged again.
- Moving the first attempt's time back with the clock was the second. A clock that goes back a day and returns would then
  park every entry. The step is stored apart, and an equal step forward cancels it.
- A first attempt on a clock that is 20 hours behind still parks the entry when the clock is corrected. It looks exactly
  like an outage of that length.
- A step back queued every reversibly parked entry, even one that was still too old and was parked again by the next
  write. An operator's retry between the two did not restart the age, and so had no effect. Such an entry now stays parked.
  Restarting the age on any retry was rejected: `jobs --retry` would then resend an overdue collection that is days old.
