# The stream is always on

## Problem

[The stream](commit-stream.md) was an option, so users paid for root commits, and two thirds of the seeds and nearly all scenarios never ran it. With it, each erasure
ended every stream, a seal could lose the writes behind deleted segments, and a refused segment or a denied listing kept erasures pending for good.

## Decisions

| Question | Options | Choice |
| --- | --- | --- |
| The option | Keep it with a new default; accept and ignore it | Ignore it. Roots still attach, show liveness and are the fallback, so that path stays. The simulator keeps it busy with replicas that never attach, as those of 0.2.0 without the flag |
| An erasure | End the stream; a new message that asks holders for a root; wait for the pins | The pins, which needs no message and works with holders of 0.2.0. See below |
| A refused segment | Put a part of its batches in the same slot; bound later segments; end the stream | End it, so that each holder saves its own batches in its root. Other bytes for one slot would change rule 10, and partial segments rule 14. Each refusal costs its group about a second of root commits, and one tombstone |
| A refused merge | Stop merging above the refused size; split the output into separate runs; let one run have several objects | The last. The first never drops old records, and the merge policy would join separate runs again. Readers see runs with disjoint keys, so the format is unchanged. One key's record cannot be split, and waits for its checkpoint |
| A denied listing of slots | Wait; delete by name, as for runs; go on and repeat the listing | Go on. A deletion by name would remove tombstones, and the listing only finds puts that the network has duplicated |
| A denied deletion of segments | Retry without end, as before; give up; stop writing streams | Stop, since segments would accumulate at 50 a second. Other writers take the group |
| Puts that land after an erasure | Encryption; permanent tombstones; [sweeps](late-put-after-erasure.md) | Repeat the purge 1 and 30 minutes after the completion. S3 refuses a request 15 minutes after its signature's time, which can be 15 minutes ahead |
| Remembering a sweep | A field in the head; the time of the completion | The time. A new holder repeats the last sweep for another 30 minutes. A fleet that is stopped for all of that time omits it |

### The barrier of an erasure

The first design ended the stream, because a delayed message could put an erased write into a later segment. Let `s` be the writer's next slot when the purge starts. A holder learns of a slot
above `s` only afterwards, so a root with such a start slot has every earlier batch. Once the holder has reported that root, the writer drops those batches and ignores copies.
When all holders have, the writer notes its next slot again, and waits until all earlier slots are removed. That takes two or three root intervals of 2 s, where ending the stream took about a second.
`StreamWriterTest` has the delayed message.

## What the default exposed

| Test | Cause | Change |
| --- | --- | --- |
| Erasures while one replica's listings are denied | The writer's listing of its slots | Product |
| `givesUpDeletionsWithoutPermission` | Deletions of segments were retried without end | Product |
| `endsWhileKeysAreCreated` | The search read logs one by one, and an attached log takes several round trips | Product: eight at a time |
| `PrefetchScenarioTest`, `FencingScenarioTest` | An attached log spills at four times the size, so the fixtures had no run | Four times the writes. The fencing scenarios run in both modes |
| `deletesContentFromHeadPagesAndAllLogsButKeepsIds` | A random collection removed the fixture's orphans. My first guess, that they were not stored yet, was wrong | The fixture turns that collection off |
| `LimitedStoreTest` | On a link of 700 KB/s, 7,096 writes failed. A store that admits 20 writes a second got 72 puts a second, against a bound of 40 | Product: [congestion control](stream-congestion.md) |

## Not done

A segment put that gets 503 leaves a permanent tombstone. Treating that status as proof that the put cannot land would be wrong behind a proxy, which answers 503 for a lost upstream connection.
