# An edit that kept an hourly job's instants changed its webhook ids

Noted as a limit of an earlier fix. The jobs developer, a model, reproduced it on real processes.

**Symptom.** Export, change `0,40 * * * *` in UTC to `10,30 * * * *` in Kolkata, let it run, restore, and repeat the edit. Four runs had eight webhook ids.

**Cause.** Hourly runs correspond by their order in an hour of UTC, but their offsets paired local times.

**Fix.** `PeriodMappings` pairs the times of two hourly schedules in UTC, [if the edit moves them by a fraction of an hour](undone-schedule-loses-periods.md).

**Cost.** The offsets of such an edit are fixed. In Lord Howe, whose daylight saving is half an hour, its periods follow that transition.

**Test.** `JobPeriodPropertyTest.keepsTimesAndPeriodsWhenEditKeepsInstantsOfHourlyJob`
