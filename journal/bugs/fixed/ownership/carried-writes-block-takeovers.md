# Carried writes of failing keys left a healthy key without an owner

**Found by** the tester of the memory fixes, a model. It was a regression of [the limit on carried writes](head-grows-with-each-takeover.md).

**How it showed.** Page puts of 30 keys with 4 MB each failed, and one replica took them over. A healthy key with 4 MB of records then got `overloaded` for as long as the fault lasted.

**Cause.** Only a checkpoint freed carried writes, so failing keys kept the limit that all takeovers share.

**Fix.** The head has those writes. Once half of the limit is used, a checkpoint whose pages fail is abandoned and its state unloaded. A request loads it again in bounded events, and so does a retry after 30 s. A load counts toward the limit before it reads the head, and waits while half is used.

**Failed attempts.** Refusing such a load let the retries displace requests. With the thresholds set to zero, simulator seed 7262 showed that an abandoned checkpoint left its pages behind; a failed checkpoint now deletes them.

**Cost.** While the fault lasts, failing keys beyond about 50 MB (512 MB heap) are loaded alternately, each time with a GET of the head. No change of format or protocol.

**Test.** `HeapAccountingTest.takesOverAHealthyKeyWhileOthersCannotCheckpointTheirCarriedWrites`.
