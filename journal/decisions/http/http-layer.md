# The HTTP layer

## Problem

16,000 single-event requests per CPU-second allow 62 us each, for HTTP, forwarding, the commit and the
emulator together. Batches allow 14 us per event. A replica must also be ready in 3 s on one core.

## Design

Vert.x core without its router, on event loops that are separate from the protocol thread. A literal path is
one hash lookup. Events go through Jackson's streaming parser and a positional timestamp parser, and reach
the library in one `submitAll` call per request. The tree model and the cron library load on first use. The
Prometheus page is written directly: the library already hands over finished series names, so a registry
would only have copied them.

[Large and slow requests](http-memory.md) later replaced Vert.x's server and Jackson's tree model.

## Measurements

The machine was shared, with a load average of 20 to 46 on 32 cores, so all times are high and noisy.

CPU of one event loop, against a stub replica that answers at once, with 192 connections, three intervals
each:

| Request | Per event | Of that in user mode | With Vert.x's and Netty's checks turned off |
| --- | --- | --- | --- |
| One event | 21.6, 27.2, 27.6 us | 10.2 to 11.8 us | 31.6, 32.3, 36.4 us |
| 100 events | 1.5, 1.8, 2.0 us | 1.3 to 1.6 us | 1.5, 1.6, 1.9 us |

More than half of a single request is in the kernel. I expected a gain from the system properties that turn
off header validation, context timing and buffer checks. None showed above the noise, so they are not set.

Start to `/readyz`, pinned to one core, alternately:

| JVM | Time |
| --- | --- |
| Default | 5.7, 5.0, 4.4 s (3.6 and 3.8 s at a load average of 20) |
| With a class-data archive | 3.0, 2.2, 2.9 s |

Lazy loading alone did not reach the target: 4,700 classes load, of which 170 are the ledger's and the
server's, and about 1,500 are Vert.x and Netty.

## Input

40 generated variants of a request body were posted after the original. Those that changed only the
spelling were duplicates. Those that changed a property's value were conflicts, and malformed JSON was
refused with its line and column. An organization name in NFD was a different organization, as exact
comparison requires.

Unknown members are refused everywhere but in events. A misspelled `collect` would silently change an
invoice. In an event every member that changes the result is required, and a rejection would lose usage.
