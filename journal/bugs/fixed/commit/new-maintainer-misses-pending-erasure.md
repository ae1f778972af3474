# A restart of a partition's maintainer delayed an erasure by over 6 minutes

Found by an independent tester, a model.

**Symptom.** The maintainer stopped during its step ERASE. In an idle cluster the erasure stayed pending, and the content stayed in the history, for up to 400 s.

**Cause.** Only the manifest showed the erasure, since its interval object was deleted. The new maintainer decided from an absent manifest that no pass was due.

**Fix.** A maintainer reads its manifest at its first poll, and whenever its copy is 40 s old. The second rule covers an update that the former maintainer commits after that first read.

**Rejected.** Keeping the flagged object until each partition has applied the erasure would let one damaged partition block all erasures. A full pass at the first poll would add a small run for each change of the members.

**Cost.** At most 16 conditional GETs in 40 s for the cluster, $0.014 a day.

**Test.** `ArchiveScenarioTest.continuesPendingErasureOfCrashedMaintainer`.
