# The process and its engine are separate classes

**Problem.** Two planned changes need a boundary that did not exist: several engines in one process, and a thread for the stream writer.
`LogEngine` (543 lines) had the drain, the calls of membership, the store scheduler and the commit stream beside its log.
`StreamService` held the writers and the sender in one object. `GossipMembership` (695 lines) assembled 15 parts, ran a state machine, and accepted any transition.

**Decision.** Three steps. Each kept the simulator's digest, over 30, 60 and 20 seeds.

| Class | Owns |
| --- | --- |
| `ReplicaNode` | The drain, `MembershipLifecycle` with the peer transport, the store's health and scheduler, the stream writers |
| `LogEngine` | One log at a time, its keys, router and memory budget. It sees only `Membership`, and reports through six listener methods |
| `StreamHostInbox` | The four one-way calls to the stream writers. `StreamHostService` implements it on the protocol thread |
| `LogLifecycle`, `Phase` | The state machine of membership, which rejects a transition that is not listed |
| `JoinSequence`, `ServingLog`, `SealRequester`, `RejoinBackoff`, `CutOffDetector` | One job of that state machine each |
| `MemberId` | A name and a generation. `Member` has it beside its log id |

Listing the transitions showed one that the old comment lacked: from joining to sealing its own log, when peers cannot read a root that is still being opened.

| Option | Why not |
| --- | --- |
| Each engine is a member of its own | Peer links grow with the square of the engine count, and siblings would monitor and succeed each other |
| Sealed command records for the stream writers, in place of methods | The same four messages, and an allocation for each append before any thread needs it |
| Key the member table and the messages by `MemberId` | Gossip, pings and seals name a member by its log id on the wire, so that is a change of format |
| A `oneof` for each subsystem in `OwnershipMessage` | One message batches forwards, answers and offers for a peer, so that changes sent bytes too |

[Several engines](several-engines.md) build on this boundary. Each has its own store scheduler and stream sender.

**What still assumes one thread.** `StreamHostService` uses the node's `Scheduler`, `StoreScheduler`, `Metrics` and `StreamPeers.getView`. A thread of its own needs its own of each, and [was not built](../commit/busy-writer.md).
