# A process under the name of a busy replica did not start

Found by the ownership tester, a model.

**Symptom.** With puts of 45 ms, it needed 33 to 49 s, or both processes exited.

**Cause.** A seal is a read and a conditional put, and a commit landed between them each time. The holder learned of its successor
only from a listing, and then tried to seal its log while it kept committing.

**Fix.** A successor whose seal takes over 0.3 s names itself in a challenge. A replica that must stop closes its log before it
seals it.

**Other seals.** Those for a fault, a partition and a drain already follow the close of the log. Monitors and imports seal only an
unchanged root, and give up if it advances. A process of format 1 that escaped the upgrade, and a predecessor of an earlier
release, cannot be made to stop committing, so those seals still retry until one succeeds.

**Cost.** One challenge, and so one commit of every replica, for a slow seal.

**Test.** `LifeCycleTest.replacesPredecessorWhoseCommitsPrecedeEverySeal`
