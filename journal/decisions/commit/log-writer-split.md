# The parts of the commit path

## Problem

`LogWriter` had 649 lines: two commit paths, the encoding of batches, the confirmations of reads, and the reads of its root. `FencedUploadStore` got it through a setter and
called it back. The package `stream` had no production assertion, and four of its classes sent their own requests for slots, so a quorum of buckets had no place to go.

## Options

| Question | Options | Choice |
| --- | --- | --- |
| The cycle with `FencedUploadStore` | A gate for each log in front of `StoreScheduler`; a supplier of the current `ReadBarrier` | The supplier. A put must be checked after its wait in the scheduler's queue, and the page store outlives logs, so something must name the current log |
| `SlotStore` | A decorator of `ObjectStore`; a class with the operations of rules 14, 16, 17 and 21 | The class. A quorum changes the fence and the read, not only the put. It has one implementation, so it is not an interface yet |
| What to assert | Also the contents of a peer's messages; only the process's own state and output | Only its own. One faulty holder would otherwise stop the writer of a whole group |

## Checks

The assertions went in with the split. Fourteen existing mutants now run twice: an assertion must catch each, and without assertions the simulator must.

Seeds 1 to 60 had the digest `16ffe28e2614d10d` before the split. After it they acknowledged the same 12,814 writes in the same 1,879 rounds, with another digest.
I guessed that the cause was one change of order: a log that finds itself sealed now fails its waiting uploads before its other work. That was one of two.
A comparison of traces showed the other: the writer's listing of its own slots had moved from the priority of commits to that of background work.
With both undone, the digest was `16ffe28e2614d10d` again. Both changes stay.
