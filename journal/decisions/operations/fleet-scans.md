# Scans of all keys

## The problem

`fsck` took 278 s for 150,000 small held keys with 04821e5a, and no command could be divided among processes. `fsck` kept the names of 8 of 256 hash prefixes in memory, and with `--json` every finding.
`import` kept 16 bytes for each organization, 1.6 GB at 100 million.

## The floor of fsck

A small key needs one GET, of its head, and each 1,000 names one LIST. The emulator's `s3-standard` GET has a mean of 19.5 ms. 151,500 keys therefore need 46 s at 64 in flight, and 5.8 s at 512.
The old check sent two serial GETs for an idle key, as counted, which is 92 s. For a held key it sent three, and waited for a new read of the log between them.
The new check of a million keys used 115 µs of CPU a key. Most of that is on one event loop, so CPU is the next limit, and partitions are the way past it.

## Measurements

151,500 keys, on four cores that the emulator, three replicas and other builds shared; the machine's load was 20 to 59 on 32 cores. The runs did not alternate, and the two old runs of held keys overlapped each other.

| Keys | Build | In flight | Seconds | GETs |
| --- | --- | --- | --- | --- |
| Held | Before (0ed61ae9) | 64 | 245, 249 | Not separable |
| Held | One GET of each head | 64 | 52 | 151,799 |
| Held | The same | 512 | 17.4, 33.9, 35.5, 19.6; 15.5 with a heap of 128 MB | About 151,700 |
| Idle | Before | 64 | 107 | 303,004 |
| Idle | One GET of each head | 512 | 15.9 | 151,504 |

Fewer requests alone gain 4.8 times, and the concurrency about 3 times more. The two runs over 30 s were at the highest load, and gain only 7 times. The new check uses 31 to 46 s of CPU, and was not profiled.

A million idle keys, one run each:

| Command | Heap | Seconds | Requests |
| --- | --- | --- | --- |
| `import`, no store latency | 64 MB | 328 | 2 GETs and 2 puts a key |
| `fsck --parallelism 512` | 64 MB | 128 | 1,000,004 GETs, 2,038 LISTs |
| `export` | 64 MB | 204 | 1 GET a key, 4,007 LISTs |
| `export --partition 1/4` | 64 MB | 50 | 249,835 GETs, 1,194 LISTs |
| `orgs --partition 1/8` | 32 MB; replica 256 MB | Stopped after 80 s and 99,597 keys | The replica held no key |

## Decisions

| Question | Choice | Alternatives, none of them built |
| --- | --- | --- |
| What a partition is | A range of the first byte of the hash in object names (`HashRange`), so it lists only its own names (`RangeListing`) | Hash modulo N makes every process list everything |
| One scan | `KeyListing` serves `orgs`, `jobs`, `export` and `fsck`; `import` filters by the same range. Each keeps its own limit of reads, since a replica bounds a response, an export its spool, and fsck its pages | One executor would need all three kinds of backpressure |
| fsck's names | Join the sorted listings of keys and pages, with about 3,000 names of each in memory (`KeyInventory`) | More hash digits for larger buckets need a second, serial listing for foreign names |
| fsck's replay | Replay the head that was read, with the log's image from the start of the check. Only a failure repeats rule 8's full read, which decides. Writes during the check are not verified, as before for a key that was already checked | A current image for each key was most of the old time |
| The due index | Concurrent keys share one load of their partition | With 512 in flight, most keys of a small partition would load it themselves |
| Repeated organizations in an import | Sorted runs of hashes in a temporary file (`RepeatedHashFinder`) | A pass for each hash range reads the file quadratically |

## Partitioned exports and rule 39

A digest for each partition is not enough, even if all runs overlap. Partition A scans a receiver; a transfer is then delivered, and its sender saves the answer; partition B then reads its first digest and scans the sender.
No digest changes, and the restore loses the transfer. Every first digest would have to precede every scan, and every second one follow all scans. That needs a coordinator, or a digest of all keys in each process, which removes the gain.
So a cluster with an internal outbox refuses `--partition`. Each run checks that at its end too, so the last run to end shows that no delivery preceded any scan.

## Not done

- `orgs`, `jobs` and `export` list all names a second time, to find deleted heads.
- The check of the change history keeps a version for each key of two of its 16 partitions.
- Every partition of `fsck` and `export` caches the indexes of all logs, not only its own keys.
- Each replica lists all due markers of an import.
