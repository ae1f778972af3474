# Reads of the time after an import got 410

Found by an independent tester, a model, on real processes.

**Symptom.** `as_of`, windows, `restore --at` and the events of the first invoice got 410 for any time between an organization's import and its first request.

**Cause.** An import has no record and no causal time, so the first takeover dated its version. A scan from an earlier time then saw a gap.

**Fix.** At feature level 4 the import stores its version and time in a reserved entry, which a scan reads only after such a gap.
An invoice's scan starts two hours before its first event, and so can still reach the import. It continues if the state before the first record has no unbilled usage of its meters.

Storing the time as the key's causal time was rejected on paper: an importer whose clock is ahead would delay the feed and the standby.

**Limit.** Other reads of organizations that an earlier release has imported are unchanged.

**Tests.** `ImportedHistoryTest`.
