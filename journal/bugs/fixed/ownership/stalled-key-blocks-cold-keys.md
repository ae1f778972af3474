# One stalled key got all other cold keys refused

**Found by** a review of the test history, by a model: the test of "one stalled organization does not block others" had been deleted. Its replacement failed.

**Symptom.** One key's head requests timed out while it got 1,000 writes a second. With a 32 MB budget, writes to other cold keys got `overloaded` after 5 to 8 s. Loaded keys were served.

**Cause.** All calls that wait for a load shared one count, a quarter of the work limit, and one key could fill it.

**Fix.** A heavy key's calls do not count against light ones, as in the other queues.

**Cost.** Calls for cold keys can hold half of the work limit, if one key has half of that.

**Test.** `StalledKeyScenarioTest`; its two cases with cold keys failed before.
