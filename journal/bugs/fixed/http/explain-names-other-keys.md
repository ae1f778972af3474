# `explain` named other organizations

**Found by** an independent tester, a model, on real processes of 0.3.0. A token with `org_prefix` saw the failing deletions of other organizations' markers.

**Cause.** `ObjectNames.findKey` did not know the markers under `paused/` and `due/`, so their problems counted as those of the whole replica. It now does.

**Test.** `MarkerProblemTest`.
