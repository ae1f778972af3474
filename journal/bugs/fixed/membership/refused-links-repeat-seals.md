# Links that reject connections caused repeated seals

Found by the damage tester, a model.

**Symptom.** In a chain of four replicas whose ends have no common relay, up to 18 seals in 42 s.

**Cause.** Each end took the refusal for a dead process, and the fenced one rejoined as soon as it reached any peer.

**Fix.** A replica that reaches a refusing peer through a relay is behind a firewall, and leaves refusals to the slower rules. A
fenced replica rejoins only when each of its peers answers or is shown dead.

**Cost.** Behind such a firewall, a kill is detected in 1.3 s instead of 0.13 s. A rejoin can wait for the seal of a dead peer.

**Test.** `PartitionTest.sealsOneEndOfChainOfRefusedLinksOnce`
