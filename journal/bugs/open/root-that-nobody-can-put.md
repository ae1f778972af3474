# A root that nobody can put blocks its keys (open)

A known limit, reproduced by the faults and history testers, both models.

**Symptom.** While the store refuses all puts of one root, its keys are unavailable. MinIO does that for 30 s after a machine
fails during the put.

**Why this commit protocol allows no fix.** A holder answers `saved` as soon as its conditional put of the root is accepted, and
that condition names only the root. Suppose that a successor takes a key without changing the root. It cannot tell this run from
one in which the store accepts the holder's next put just after the successor's last read, with the holder cut off from its peers.
There the holder confirms a write that the successor lacks, which breaks promises 1 and 2. Waiting does not help, since a put can
be delayed for any time. Deleting the root loses the writes that it has accepted since the last read.

**What would fix it.** A second object that ends the log and fixes its last root, and that the holder reads after every commit and
before it answers. That adds a store round trip to every write, changes safety rules 1 to 3 and the format, and is unsafe beside
any earlier release. The same object, put by a holder that still runs, would need no such read, but does not cover the failed
machine. Neither was built.

**A stream's tombstones are no such object.** They stop the segments of an attached log, but its holder then commits roots as without a stream, and answers after those puts alone.
So the run above remains. Forbidding that fallback until a root has recorded the detachment would not help either, since the delayed put can be that root.

**Test.** `HealthTest.servesKeysOfRootThatNobodyCanPut`, an expected failure
