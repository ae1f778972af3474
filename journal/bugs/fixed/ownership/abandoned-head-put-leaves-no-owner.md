# An abandoned head put that landed late left its key without an owner

**Found by** the tester of the memory fixes, a model. It was a regression of [abandoning head puts](failing-head-puts-block-takeovers.md).

**How it showed.** Head puts were delayed for 20 s while a replica was killed and restarted. 8 of its 21 large keys ran no jobs and answered 503 long after the fault.

**Cause.** A takeover without calls or offers finished after it had abandoned its put. The put landed, so the head named a live log that did not list the key. Only a takeover at that replica releases such a round, and it was no longer the key's target.

**Fix.** Every exit of such a takeover answers its calls and retries after 1 s. That ends when a put wins, a later round names another log, the late round is released, or the replica drains, which seals its log.

**Rejected.** Starting a takeover for a passed offer would leave calls waiting until the recoverer offers the key.

**Cost.** The takeover retries for as long as the fault lasts, also without calls. No change of format or protocol.

**Test.** `HeapAccountingTest.servesKeysWhoseAbandonedHeadPutsLandLate`.
