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
| Largest class cycle in the protocol | 21 classes | None |
| Classes that put a root; a head | 3; 3 | `RootRegister`; `HeadStore` |
| Precondition of a takeover | A comment | The parameter type `EndedRound`, with six factories that each take evidence |
| A held key | Five fields | Nine states, eight events, one function |
| Context objects | `Owner`, `ReplicaContext`, `MembershipContext`, `MembershipParts`, `StateContext` | None |
| Exponential backoffs | 7 | `Backoff` |
| Fault harnesses | 2 | The module `harness` |
| Export and import | In `server`, and able to throw its HTTP `Problem` | The module `backup`. The module `json` has what both use |
| `StoreAudit` | In the simulator, which made `check` and `simulation` a cycle | The package `audit` of `testkit` |

The moves changed no behavior: seeds 1 to 400 had the digest e250d65e65b5d065 before and after the split of `ownership`, and seeds 1 to 200 had
baf03e8f1f7b505a before and after the context objects of `membership` were removed. The concurrency limiter and the typed delete results came afterwards,
and do change the order of events.

### `execution` and `state`

After further features, `execution` had four class cycles, of 8, 2, 2 and 2 classes, and `state` had one of 12. Most edges were a helper that took
its caller as a parameter to reach one field, or a type nested in the wrong class. Three classes had two jobs:

| Class | Second job | Now in |
| --- | --- | --- |
| `ApplicationRunner`, 310 lines | Deduplicating requests; selecting due work | `RequestRunner`; `DueWorkRunner` |
| `PagedKeyState`, 547 lines | When pages are written, merged and deleted | `PageLifecycle` |
| `Format1Entries` | Which names are contested, as opposed to who owns one | `ContestedNames` |

`PageLifecycle` took the cold half of `PagedKeyState`. The versions and buffers would have made an equally good class, but one more object between a key and
its state is one more cache miss for each write. Seeds 1 to 100 had the digest 2189098ac11d88a6 before and after these moves and those between modules.
`Checkpointer` then took `ConcurrencyLimiter`, which starts a queued task in an event of its own and so changed the digest; 400 seeds passed.

## Decided against

- **Five states for a held key**, as the review proposed. An unloaded key whose release is requested still loads its state for a request, until the root
  with the release is built. Blocking such a request would remove two states, but changes latency, and the digests could then not have shown that the rest was a pure move.
- **A sealed interface with a record for each kind of `EndedRound`.** A public record has a public constructor, so anyone could build one without evidence.
- **`KeyTable` calling the transfer code.** It now only takes callbacks, so a test can build it without a `Takeover`.
- **Splitting `membership`** into peer links, gossip and failure detection. `Link` mixes the fields of all three, and one windowed channel per peer is to
  replace a third of it; moving it first would have made 22 mutable fields public.
- **`MemberId` beside the log id.** The commit stream keeps one root per replica, so nothing would use the difference.
- **Short constructors at any price.** `RejoinGate` and `FailureDetector` now list nine collaborators each. That is what they use; the context hid it.
- **Subpackages of `execution`.** Its five layers call each other through dozens of package-private members, such as the overlay of a running transaction,
  which would all become public. Its `package-info.java` lists the layers.
- **`ConcurrencyLimiter` for every count of running work.** The page audit and the collision search must start their newest read first, or their memory grows
  with the key; they share `PageReadStack`. `TimerQueue` orders by due time, and `OutboxDispatcher` leaves its waiting work in the key's state.
- **Protobuf's streams in place of `BinaryReader` and `BinaryWriter`.** The bytes are the same. For one string and three varints, in a loop on a busy machine,
  `CodedOutputStream` took 62 to 79 ns against 23 to 35 ns. `CodedInputStream` took 23 to 31 ns against 24 to 36 ns, and with only the C1 compiler, which a
  one-core replica uses, 51 to 85 ns against 48 to 74 ns. That is no gain, and the reader would lose its peek at the next sign. Only the ZigZag functions are protobuf's.
- **One UTF-8 length for `Identifiers` and `Text`.** The ledger uses only the public API, and a loop of 12 lines does not justify a public method.
- **Renaming `ListedKey` and `Listing`.** The storage format defines a listing, so the code would differ from its specification. The class that lists the
  store's keys became `KeyPageReader` instead. `Call` and `Segment` also keep their names, since no file uses two of a name.

## Invariants hide checkers

With the invariants in place, a mutant such as "acknowledge before the acquire is saved" stops the replica before the simulator's audit can see it. Changing
the expected message would have left that check of the audit unproven. Such a mutant now runs twice, once with `checkInvariant` disabled.

## Wrong guesses

- That a recoverer which trusts its view, and offers the records of an open log, would fail quickly. It survived 5,000 seeds: no fault ever shows an open log
  as sealed. The mutant needs a second edit, in which a rejected seal counts as accepted.
- That the first scenario for a delayed 404 reproduced the false corruption report. It failed for another reason, since a recent joiner sends requests to the
  previous owner first. Only running it with and without the fix showed that.
