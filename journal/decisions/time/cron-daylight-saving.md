# Cron and daylight saving

## Problem

A billing job must run once per period: a skipped hour must not drop an invoice, and a repeated hour must
not produce two. A job that runs every few minutes should instead keep its interval.

## Choice

`CronPattern` matches local times; cron-utils did until it was replaced (below). `CronSchedule` maps those to instants
with `ZoneRules`, by the two rules of Vixie cron that `docs/jobs.md` states. Passing it a zoned time was not
tried: the billing rule should not depend on how a library version treats a transition.

## What checking cron-utils 9.2.1 found

- On 30,000 random expressions, three runs each, it agreed with an exhaustive search. `CronScheduleTest`
  keeps 1,500 of them.
- It reads `SUN` as 7, and refuses `SUN-TUE` as a descending range. The expression is rewritten to `0-TUE`.
- With a step in one day field and a value in the other, such as `0 0 */2 * 1`, it runs when either matches.
  The manual states that rule.
- A second search of 30,000 expressions added names, mixed lists, open ranges and all steps. It showed that
  `*/1` counts as `*` in that rule, as in Vixie cron, and the manual was corrected. A day of week `7/2` means
  `0/2`, and a weekday range with a step of 7 is refused.
- For an impossible date such as `0 0 31 2 *` it searched for 23 ms, in a cold JVM. The HTTP layer therefore
  validates a schedule before it reaches the protocol thread.

## Replacing cron-utils

Billing on a month's last day needs `L`. With `L`, `W` and `#` turned on, cron-utils ignored the `L` of `1,L`, ran `28W` on
Sunday, 28 February 2027, ran `1W,15W` on Saturdays, threw for `30W` in February, and read `5L` in the day of month as `L`.
Computing those days beside the library would have left it only the ranges, so `CronField` and `CronPattern` replace it. They
also tell whether two spellings are equivalent, which edits need (job-edits.md).

Stored expressions must keep their meaning. Of 1.5 million random token sequences in one field, cron-utils accepted 3,901
distinct ones. The first parser refused 822 of them, such as `+5` and `*/5/`. The final one gives the same 70 next runs for all.
