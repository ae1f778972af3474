# Joiners that reached no serving replica took its keys

Found by the membership tester, a model.

**Symptom.** One replica served, and two started with another TLS setting. After 15 to 23 s the first gave up its keys, and the two became ready.

**Causes and fixes.**

- The partition rule counted starting replicas like serving ones. A log that lacks the members' states now publishes its count in
  `starting_member_count`, which decides only between two such sides. Earlier releases read a count of 0 there, and stay too.
- A joiner believed that it had the fleet's states once any peer that was no standby sent its table. That included joiners that had no log yet,
  or had been sealed. Only a joining or joined peer counts now. A test with 16 joiners showed this after the first fix.
- A joiner whose 8 peers were all joiners concluded a cold start. It now also probes the next 32 members. Probing all would add 20 s to a cold
  start of 400. The conclusion can still be wrong if 33 joiners are adjacent on the ring, which needs several times more joiners than serving replicas.

**Cost.** One field in the root. In a cold start of over 5 replicas, each opens up to 32 connections before it is ready. A joiner whose peers all drain is ready after 1 s.

**Test.** `EngineFaultTest.keepsServingReplicaThatUnreachableJoinersOutnumber` and `keepsJoinersUnreadyWhoseOnlyPeersAreOtherJoiners`
