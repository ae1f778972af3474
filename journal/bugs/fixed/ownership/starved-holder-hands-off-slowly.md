# A holder on a starved machine kept its keys for over 10 s

- **Found by** a developer, a model, in a run of 400 replicas.
- **Symptom.** Four machines lost 70 to 76% of their CPU time. Their replicas lowered their weights, then saved almost nothing for up to 7 s, and kept their keys for 9 to 16 s. Those writes were the whole handoff tail, with a p99 of 7.9 s.
- **Cause.** The starved seal needed at most 30% of a core, and no delay under 100 ms in a whole second. These processes showed 30 to 68%, probably because the guest counts stolen time as theirs. So they began planned handoffs, which need the core that they lacked.
- **Fix.** Among 32 members or more, a mean delay of 100 ms with at most 70% of a core counts as starved. Each peer then takes over few keys. A withdrawal first gets 3 s to end the backlog.
  With 33 simulated replicas and one such core, the slowest write fell from 14.7 to 2.3 s with HTTP, and from 11.8 to 0.8 s with the Java client. Four deploys with stolen time and the loss of a third were unchanged. It has not run on separate machines.
- **Cost.** All keys of that replica move, not three quarters, and it is unready for at least 130 s.
- **Test.** `StarvedHolderFleetTest`.
