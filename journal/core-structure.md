# The structure of the core

## Problem

A design review of c3e1efa found the protocol right and hard to change. `ownership` had 34 classes in one folder, and 21 of them (4,379 lines) formed
one dependency cycle around `Owner`, which exposed 20 collaborators. `membership` had two nested context objects. Three classes put roots and three put
heads. Seven call sites led to a takeover's head put, each with its own unstated reason why the previous round had ended. A held key's state was the product
of five fields that four classes wrote. Neither package asserted an invariant, and no mutant touched the seal.

## Decision

| | Before | After |
| --- | --- | --- |
| Packages | `ownership`; placement inside `membership` | `routing`, `key`, `transfer`, `head`, `placement` |
| Largest class cycle | 21 classes | 12, all in `transfer`, which was left for its replacement |
| Classes that put a root; a head | 3; 3 | `RootRegister`; `HeadStore` |
| Precondition of a takeover | A comment | The parameter type `EndedRound`, with six factories that each take evidence |
| A held key | Five fields | Nine states, eight events, one function |
| Context objects | `Owner`, `ReplicaContext`, `MembershipContext`, `MembershipParts` | The first two, in `transfer` only |
| Exponential backoffs | 7 | `Backoff` |
| Fault harnesses | 2 | The module `harness` |

The moves changed no behavior: seeds 1 to 400 had the digest e250d65e65b5d065 before and after the split of `ownership`, and seeds 1 to 200 had
baf03e8f1f7b505a before and after the context objects of `membership` were removed. The concurrency limiter and the typed delete results came afterwards,
and do change the order of events.

## Decided against

- **Five states for a held key**, as the review proposed. An unloaded key whose release is requested still loads its state for a request, until the root
  with the release is built. Blocking such a request would remove two states, but changes latency, and the digests could then not have shown that the rest was a pure move.
- **A sealed interface with a record for each kind of `EndedRound`.** A public record has a public constructor, so anyone could build one without evidence.
- **`KeyTable` calling the transfer code.** It now only takes callbacks, so a test can build it without a `Takeover`.
- **Splitting `membership`** into peer links, gossip and failure detection. `Link` mixes the fields of all three, and one windowed channel per peer is to
  replace a third of it; moving it first would have made 22 mutable fields public.
- **`MemberId` beside the log id.** The commit stream keeps one root per replica, so nothing would use the difference.
- **Short constructors at any price.** `RejoinGate` and `FailureDetector` now list nine collaborators each. That is what they use; the context hid it.

## Invariants hide checkers

With the invariants in place, a mutant such as "acknowledge before the acquire is saved" stops the replica before the simulator's audit can see it. Changing
the expected message would have left that check of the audit unproven. Such a mutant now runs twice, once with `checkInvariant` disabled.

## Wrong guesses

- That a recoverer which trusts its view, and offers the records of an open log, would fail quickly. It survived 5,000 seeds: no fault ever shows an open log
  as sealed. The mutant needs a second edit, in which a rejected seal counts as accepted.
- That the first scenario for a delayed 404 reproduced the false corruption report. It failed for another reason, since a recent joiner sends requests to the
  previous owner first. Only running it with and without the fix showed that.
