# A rotation of the peer keys sealed a replica whose put was late

Found by the tools tester, a model.

**Symptom.** With one put of `peer-keys/` 1 s late, each of six rotations sealed a replica and failed writes.

**Cause.** Peers that had rotated refused it until its key was stored, and the partition rule took that for a partition.

**Fix.** For 10 s after a rotation or a refused key, the rule waits as long as for links that were never set up. The put is
hedged. Accepting old keys for a while would have delayed their revocation.

**Cost.** A real partition during a rotation takes 7 s to resolve. Forwards still wait for the late put.

**Test.** `RotatePeerKeysCommandTest`, with `delaysPuts`
