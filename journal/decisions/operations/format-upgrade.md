# The upgrade to format 2

## Problem

Format 2 changes what stored data means, so a replica of format 1 must never work on it. The old build is fixed: it reads
`cluster` only at its start, an idle replica writes nothing, and a fenced one rejoins without reading `cluster` again.

## Is an old replica running?

| Option | Why not, or why |
| --- | --- |
| Refuse while any log is open | A killed fleet leaves open logs, and could never be upgraded |
| Connect to the members' addresses | A paused process accepts connections, an address may be reused, and `import` often runs where it cannot reach the peers |
| Watch the roots | An idle replica does not commit |
| **Put liveness challenges and watch the roots** | The old build answers within about a second, through the store only. Costs 4 s once, and only if a log is open |

The refusal needs two advances of one root, because the last put of a killed process can land late. The challenge is the one
frame that is still written in format 1: otherwise a refused upgrade would make every old replica log an error.

The check cannot be exact, since a paused replica looks dead. Safety comes from fencing.

## Fencing

| Old process | Stopped by |
| --- | --- |
| Starts later | `cluster` has version 2 |
| Paused with an open log | Its root is sealed in a frame of version 2, which it cannot decode, so it exits and does not rejoin |
| Fenced, about to rejoin | Its generation object has another ETag. All generation objects are rewritten, since a retired log has no member object |
| Stalled between reading `cluster` and taking its first generation | Nothing that the upgrade can write: the name is unknown. Running replicas seal any open root of format 1 |

Without the last rule, `Format1ProcessTest` showed the cost: the old process opened a log and saved a write, and the new replica
answered that key `unknown` after its timeout. With the rule the retry is a duplicate. I expected the sealed process to exit at
once; an idle one finds the seal only with its next commit.

Sealed roots of format 1 are not rewritten, although their owners would then get the clearer error: a slow second upgrader
would change a root under a recoverer that holds its ETag.

Recovery assumed that all recoverers write the same tombstone. A late one of format 1 has other bytes, and would have been
reported as corruption, so recovery now accepts any retired root.

Setting `cluster` to version 2 first and reverting on a refusal would close the start-up race earlier, but a refused upgrade
would then break the restart of old replicas, and a crash would leave it so.

## Java clients

Old clients could have been kept by storing the old cluster tag and keeping protocol version 1. They encode the ledger's commands
and interpret the answers themselves, and both change in this format, so they are refused by the protocol version.

## Room for the commit stream

No code is needed now. A root whose `state` is unknown is already refused and never overwritten. A root that names a stream
can therefore use a new state value, and a build without streams will not seal it without the fence.

## Golden files

The earlier golden files come from the simulator, and their tests use the Java API. They could not notice a change of the
request hash of an HTTP body, or of a webhook's body. `fleet-1` was written by real processes, and holds their HTTP answers.

## Since 0.3.0

The same check and fence now take every release before 0.2.0 straight to [feature level 3](feature-level.md).
