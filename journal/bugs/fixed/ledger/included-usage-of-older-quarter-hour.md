# Listings failed over usage of an older quarter hour from a custom command

**Symptom.** If an application's command included `Usage.RECORD` for a time before the meter's two newest quarter hours, every event listing over that write got `history_unavailable`.

**Cause.** The reader compared only the slots of the meter's entry.

**Fix.** It also compares the changed block and day entries, where the day index says which days count.

**Limit.** The entries do not show usage that the same command bills, so that listing is still refused.

**Test.** `IncludedUsageTest`.
