# A member object was deleted before its log's runs

**Found by** the seeds 113006256, 113008531, 113008902 and 113014688, at fbc577c2.

**Symptom.** An erasure completed while two runs of a secondary engine's log still had the content. Nothing found those runs again.

**Cause.** A recoverer retires the root, deletes the runs, and then reports the member `retired`, after which any replica deletes its member object.
A replica also inferred that state from a retired root, if its member table lacked the log. It assumed that it had forgotten the log.
But the table has no secondary log while the primary seems live. In 113006256, the recoverer stopped after the root's put. Its successor of the same name read the old roots
for its join, got the secondary's first, and gossiped `retired`. With one engine, a replica that has missed a log's whole life could do the same.

No write could be lost: a root is retired only after other logs have all its keys, and after its change records are archived.

**Fix.** A root shows a member at most `sealed` (rule 62). A forgotten log gets its state from a peer or a listing, or is retired a second time, which is harmless.

**Wrong guess.** That a peer had remembered the root as absent.

**Tests.** `SeveralEnginesScenarioTest.deletesRunsOfRetiredSecondaryLogWhoseRootIsReadBeforeThatOfPrimary`, `model/members.pml`, and the store audit, which now checks each deletion of a member object.
