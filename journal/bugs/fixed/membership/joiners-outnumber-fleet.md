# Joiners that reached no serving replica were ready beside it

Found by the membership tester, a model.

**Symptom.** One replica served, and two started with another TLS setting. After 15 to 23 s the first gave up its keys, and the two became ready.
With 16 joiners, both sides were ready at once.

**Causes and fixes.**

- A joiner believed that it had the fleet's states once any peer that was no standby sent its table. That included joiners that had no log yet,
  or had been sealed. Only a joining or joined peer counts now.
- A joiner whose 8 peers were all joiners concluded a cold start. It now also probes the next 32 members. Probing all would add 20 s to a cold
  start of 400. With 33 adjacent joiners on the ring, both sides can be ready until the partition rule decides, as in any partition.

**Undone.** The first fix made a starting side lose to any serving side. The core tester, a model, then restarted three of four replicas during a partition:
the isolated one kept all keys, and the majority never became ready. Under new names, that majority and the joiners send and observe the same, so one rule
must decide both. The promise that the smaller side seals itself decides, so the first symptom is the intended result.

**Cost.** In a cold start of over 5 replicas, each opens up to 32 connections before it is ready. A joiner whose peers all drain is ready after 1 s.

**Test.** `EngineFaultTest.keepsJoinersUnreadyWhileReplicasServeBeyondPartition` and `yieldsToMajorityThatRestartsBeyondPartition`. They replace
`keepsServingReplicaThatUnreachableJoinersOutnumber`, which contradicted that promise.
