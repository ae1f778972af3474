# Cron and daylight saving

## Problem

A billing job must run once per period: a skipped hour must not drop an invoice, and a repeated hour must
not produce two. A job that runs every few minutes should instead keep its interval.

## Choice

cron-utils parses expressions and matches local times, always in UTC. `CronSchedule` maps those to instants
with `ZoneRules`, by the two rules of Vixie cron that `docs/http.md` states. Passing it a zoned time was not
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

## Catching up

The job stores its scheduled time, apart from its timer's due time. After a missed run the next timer is set
100 ms ahead, so one job catches up at ten runs a second, and each run keeps its own scheduled time.
