# A stuck explain claimed version 0

Found by a reviewer, a model.

**Symptom.** `explain` of a stuck key answered with round and version 0, which means an unwritten organization.

**Cause.** The answer comes from a replica that has not reached the holder.

**Fix.** HTTP omits both members. The library's result keeps 0, as for every request that reached no holder.

**Cost.** The two members are optional for this route.

**Test.** `AnswerPositionTest.omitsRoundAndVersionFromExplanationOfStuckKey`
