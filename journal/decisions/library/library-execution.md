# Transactions and the hop to the protocol thread

## Problem

The HTTP server must save 500,000 writes/s on 8 cores, so the library may add about 1 µs to a write.
It runs application code that can throw, loop over pages that are not in memory, or keep references.

## Decisions

- **A transaction is an overlay**, a sorted map of changes that one call applies at the end. An undo
  log in the state would save that map, but every failure path would have to undo correctly, with
  unsaved writes of other requests underneath. It was not built.
- **A page miss is read from the request's pins**, not from the exception, so a command that catches
  everything still cannot save a result computed without the page.
- **A miss in the id index still runs the command**, for its misses only. A cold key then loads its id
  filter and its tree pages in the same round of GETs.
- **Errors are contained like exceptions.** A `StackOverflowError` that stopped the replica would stop
  each next holder on the retry.
- **The library's entries start with U+0000.** A prefix on the application's names would cost a
  concatenation for every access; now only names that start with U+0000 are escaped.
- **`clear()` deletes name by name.** A range tombstone would make it constant time, but every merge of
  deltas would have to know about it, for an operation that runs once in a key's life.
- **Requests cross threads in batches both ways.** The protocol thread starts at most 2,048 between
  two polls for I/O, and each executor gets one task for the responses of a turn. Futures take a second
  task each: completed in one task, a callback that joins another future of the batch would deadlock.

## Measurements

`ExecutionBenchmark`: one in-memory replica, 1,000 keys, two counter updates for each write, 1 million
writes a run, 4 processors, with the flight recorder on. The figure is process CPU for each write,
including the load generator, the in-memory store and garbage collection. The machine was shared, at a
load average of 54 to 123 on 32 cores, so only large differences mean anything.

| Interface | Last run of three alternating processes |
| --- | --- |
| `submitAll`, batches of 100 | 7.65, 6.07, 6.91 µs |
| `submit`, one future each | 8.63, 6.36, 7.72 µs |

Of the protocol thread's samples, by innermost frame of the project, `execution` and `embedded`
together had 9 to 10%, the state 34 to 35%, and ownership and the log 33 to 37%.

## A wrong guess

Another 14 to 16% fell on `Codec.LONG.decode`. I blamed the call site that all results of `Codec.of`
share, and gave the codec its own class. The samples moved to that class (13 to 25%), and `submitAll`
cost 8.30, 7.34 and 7.99 µs, so I reverted it. The next suspect is the 8-byte load that directly follows
the copy of the value; that is not tested.
