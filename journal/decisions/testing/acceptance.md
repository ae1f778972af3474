# The acceptance test

**Problem.** The simulator and `orgledger check` were written beside the engine and share its message definitions. A
misreading of a promise would be in both. The check had to start from the published interface alone.

## Checker

| Option | Why not, or why |
| --- | --- |
| Compare final totals | Misses stale reads, forks that merge, and wrong rejections |
| Search for a linearization | Exponential in the unknown outcomes, of which a 4-minute run has 32,000 |
| **Replay in version order** | Every answer has a version, and a retry reveals the version of a write whose answer was lost. One sort gives the only candidate order; the checker then verifies it against a model and against real time |

Half of the busy organizations have no jobs or collections, so that each of their versions must belong to a client's
write. Clients abandon half of the `unavailable` events and transactions, since a retry would hide one that was applied.

## Findings

1. **A retry did not return the first answer.** After a handoff, a duplicate had the first version with the current round.
   I first wrote the checker to ignore that round, because the HTTP page documented it; the interface specification does
   not allow it. With the round compared, a recorded 100 s run had 536 violations. Options, sizes calculated: a round in each
   request id (2 bytes on each of 13 billion ids a day, and a new format), or the last version of each earlier round in the
   head (about 5 bytes per takeover, at most 128 of them, an added field). I chose the head. Its bound is a documented limit.
2. **`orgledger get` printed a non-ASCII organization as empty**, with exit code 0, in the C locale. The JVM had replaced
   the bytes of the argument. The launcher now selects `C.UTF-8`, and an undecodable argument is refused.

## Wrong guesses

- I required an earlier attempt with an unknown outcome for each `duplicate`. The first run had 28 counterexamples in 23,296
  writes: a replica forwards again after a failover, and the request is a duplicate of itself. The answer is true, and
  `saved` in its place could be given to two clients. The check now requires that the write took effect within that attempt.
- The probe for the 10 s bound first waited for the clients' retries, which would have hidden up to 45 s of unavailability.
- `orgledger get` starts a JVM, so it gave about one store read in two seconds. `GET /v1/orgs` also reads the store, and
  gave 516 in a 60 s run.

## Control

With `ignore_if_match` switched on in the emulator for 15 s of a run with a pause and a partition, the checker reported 9
violations of `ROUND_ORDER`, `STORE_READS` and `STORE_INTEGRITY`. All runs shared the machine, at load averages of 20 to 67.

## Fleet size

The rules for more than 64 replicas do not run on 20 machines, so the check at 9236a7d also used 74, of which a fault of 8
leaves a large fleet. Each run was made once, and none had a violation. The replicas counted 80 prefetched keys at 20 machines,
and 575 under `chaos`; at 74 they counted none, as intended, and no withdrawal. These counters were read once, before the last three faults.

Three stack traces appeared in the replicas' logs, and no check was affected: Vert.x failed to register an accepted connection
during one start and one shutdown, and rejected a task at the end of one warm-up.

Twelve restarts under a stream of new connections reproduced both: 24 failed registrations and one rejected task.

- The rejected task was this project's fault. `TcpNetwork.close` did not wait for the listening socket, and Vert.x does not wait for a close that
  is already in progress, so the threads stopped first. It now waits.
- The failed registration is the order inside Vert.x 5.2's `NetServerImpl`, which has no handlers just after the bind and just before the close.
  Netty closes such a connection before any byte is read. Preventing the warning needs a custom Vert.x transport that would close
  the same connection, so the launcher's logger configuration drops it. An application that embeds the library can still see it.

## Cutting the messages to one replica

This fault cut the proxy on the replica's advertised port. That held every message to it only while connections were one-way.
At fb23810, where all messages used two-way connections, the replica sealed itself in a cut of 3.8 s and rejoined 1.3 s later,
before the cut ended. Since 2a19cfe only ownership messages use them, but those would still pass such a cut.

| Option | Outcome |
| --- | --- |
| Also cut the connections that the replica opened, or only their replies | Not built. No handshake completes, so the replica's own messages stop too, and the fault becomes symmetric |
| Hold each frame to the replica, pass the handshakes that it starts, and acknowledge in place of the held frames | Chosen, although the proxy must now know the framing, and needs `/proc`. With the same seed the replica rejoined only after the cut |

Neither that run nor the one with the earlier fault had a violation.

## The check at 4210b54

A run on 74 machines gave no verdict, through errors in operating it. Its faults started 95 s into the 240 s of load, so the last three
came after the load had stopped, which the test does not allow. The machines' budget then ended during the final store reads, before the checker
ran, and the history was lost with them. Nothing was left for the run on 20 machines, which would have fitted and should have come first.
Start the recorder from the fault schedule, so that they cannot drift apart.

The local mode was no substitute. With `--replica-count 74 --writers 148` on 32 cores, the load took over three minutes to start, and
handshakes and store requests timed out by the thousand. In one sample the test's own process, which runs the proxies, took 25 cores, mostly in the kernel. It was not profiled.
I stopped the run two minutes into its seventh fault, a restart of all replicas that had not ended. It has no verdict, and was not repeated.

The two local runs at 4210b54, three `chaos` runs on 6 or 12 hot keys (77 faults, 30.0 million attempts) and 10,000 simulator seeds had no violation.

## The check at a7c3233

The runs on 20 and 74 machines both had a verdict, and no violation. Each was made once. What changed in operating them:

- The recorders were the first step of the fault schedule. Every step began on time, and the last restart came 34 s before the load ended.
- Both fleets ran at once on disjoint machines, each with its own emulator and recorder, and each step targeted both. That took 9 minutes on 106 cores.
- The scripts first ran against four local replicas, and the steps that reach every machine were timed on idle ones: under 1 s each.

The faults and their stated durations are those of 9236a7d. Their order and times had not been recorded, so I chose them before the run,
and the results now list them. The reports and logs were copied from the machines, but not the histories (35 and 111 MB).

Read once, before the last fault, the replicas had counted 71 prefetched keys at 20 machines and 100 at 74, so the new prefetching of a large fleet ran.
They had counted no withdrawal and no `overloaded` refusal, and only 2 record lookups at 74, so those paths rest on the scenario tests.
No log had a stack trace. Vert.x logged 1,541 `ERROR` lines for reset connections when the emulators crashed; that is not changed.

**Control.** Changing the version of one saved event in the local rehearsal's history gave 11,299 violations of five checks.

**Fuzzing** with `-Dfuzz.scale=100 -Dstate.fuzzCount=400000` and a 256 MB heap found nothing in 6 minutes.

**As a new user**, with a fresh clone and an empty Maven repository, the demo, `mvn verify`, the installed distribution and a separate project
with the docs' Java examples worked. An earlier pass at c34248b had two findings:

1. `corrupt_objects_total` and `unreadable_roots_total` were absent until their first increment, which an alert on their increase would miss.
   They now start at 0. `releases_total` is still absent until the first release.
2. The library guide's excerpts do not compile in page order, and omit `BALANCE`. The guide now links their source.

## The check at 4b3fda9

Both runs on separate machines were repeated once, with the same scripts, checker, seed, duration, writers and fault schedule.
In the project's jars, only `FeatureBenchmark.class` differs from a7c3233.

| Replicas | Commit | Attempts of events | `AVAILABILITY` assertions | Listed organizations | Rounds | Violations |
| ---: | --- | ---: | ---: | ---: | ---: | ---: |
| 20 | a7c3233 | 500,412 | 13,213 | 80,437 | 3,285 | 0 |
| 20 | 4b3fda9 | 497,644 | 13,002 | 79,760 | 3,303 | 0 |
| 74 | a7c3233 | 1,648,232 | 41,657 | 73,352 | 2,149 | 0 |
| 74 | 4b3fda9 | 1,600,569 | 41,242 | 71,463 | 2,051 | 0 |

Every step began within 0.2 s of its time. No log had a stack trace, and all 1,532 `ERROR` lines were for reset connections.

**The checker changed during the runs.** Commit 5f8b956 added checks, and changed no code of the replicas. The histories were not
copied from the machines, so the new checker has not run on them. The reports' outcome counts cover part of it: every `get` and `export`
succeeded, and no fleet listing had a status other than 200, 429, 503 or 504. The error bodies of failed listings were not checked.

## Gaps in the checkers, and the check at 5f8b956

A model's review found failures that passed. Each change has a test, which failed when the change was disabled.

| Checker | What passed | Now |
| --- | --- | --- |
| `check` | A command's rejection, such as `already_exists`, of a retry that started after the acknowledgement | Violates "Exactly once". The recorder sends no deliberate id conflict |
| `chaos`, `bench` | Any exit code after SIGTERM | Only 0, 143 or a requested kill passes. A replica installs its shutdown hook just after it is ready, so 143 is possible without a defect |
| Acceptance | A process that exited by itself, if a later fault restarted it | Violates `AVAILABILITY`, in the local mode |
| Acceptance | A `get` or `export` that reported corruption during the load | Violates `STORE_INTEGRITY`. All failures have exit code 1, so the checker accepts only the messages of a timeout or an unreachable store |
| Acceptance | HTTP 500 from `/v1/orgs` during the load | Violates `ANSWER_FORMAT` |
| `bench report --period` | `seals=0`, without any replica counter | The field is omitted |

One gap remains. The server answers 503 for every `OrgledgerException`, including corruption, so the checker accepts such a fleet listing.
Lasting damage still fails the final `fsck` and `export`.

The four acceptance runs were made once each, with unchanged seeds, load and faults, and had no violation. No `get` or `export` failed in them,
so only unit tests cover the accepted messages. On separate machines, the logged exits were the eight after SIGTERM, each with code 0.
All 232 replica starts became ready, no log had a stack trace, and all 1,232 `ERROR` lines were for reset connections.

`chaos --replicas 4 --duration 90s --faults deploy,deploy-crash --seed 1` had no violation in four deploys, 64,955 attempts and 2,590 resent writes.

## Rejections, job edits and erasure

**Problem.** Faults from outside cannot be timed from inside the test, and no answer shows what the bucket still has.

| Need | Options | Chosen |
| --- | --- | --- |
| An attempt that is delayed past its retry | Send it from the fault driver, which exists only in the local mode; or react to a missing answer | Each replica gets debits all the time. One without an answer after 400 ms is retried elsewhere and followed by a credit |
| Due runs within a short run | Wait for cron; or use past times in a paused organization | Past times, and cron jobs that stay paused for the whole load |
| No change of holder | Compare a duplicate's round; or bracket the request | Answers of one round before and after it. A duplicate has its first round, so it proves nothing |
| No erased content | Ask `fsck`; or read every object | A search of all bytes for markers, which skips the ETags that it has seen |

| Run | Debits answered after their retry and a credit | First submissions over 2 s under one holder | Erasures that a later holder continued | Violations |
| --- | ---: | ---: | ---: | ---: |
| 9d359a7, local, seed 1, 120 s | 11 | 107 | 73 | 0 |
| 9d359a7, local, seed 90317, 120 s | 19 | 82 | 86 | 1 |
| 9d359a7, local, seed 3, 120 s | 18 | 161 | 40 | 0 |
| 9a399d0, remote mode, 10 replicas on one machine, 240 s, no partitions | 49 | 81 | 4 | 0 |
| c3e1efa, local, seed 2, 80 s | 11 | 37 | | 16,304 |

At c3e1efa every new check failed, and 11 debits were applied although their retry was rejected.

**The violation.** A replica resumed from a pause and stored a run under its retired log. An erasure began 1.6 s later and was reported
as complete, since it asks only the listed members. The replica first looked for such runs after 10 s. It now looks after 0.1, 1 and 10 s.
That shortens the interval and does not remove it; listing every log's runs would, at a cost that grows with all logs that ever existed.
The checker still reports an object that was stored before the completion.

**The shared harness** blocked both directions of a connection that a peer had opened to the cut replica, so the cut was one-way only
in part. `holdMessages` restores the earlier fault. A store request whose sender closed or reset its connection during a cut still arrived.

**Wrong guess.** I added the kill of an erasing holder to the shuffled faults. That changed every seed's order, and the 30 s run of
the CI lost both of its pauses. It now follows the shuffled ones.

## The commit stream, and the check at 2ca06f7

With `--commit-stream`, the fault driver finds a stream writer in `/metrics` and makes it the target of two faults in three. It draws from
a second generator, so each seed keeps its faults and durations. Three local runs of 120 s, at load averages near 60, all had violations:

| Seed | Stream | `LINEARIZABLE` | `AVAILABILITY` |
| ---: | --- | ---: | ---: |
| 90317 | Off | 6 | 3 |
| 90317 | On | 6 | 0 |
| 41871 | Off | 1 | 0 |

**A wrong answer.** `GET /v1/orgs/{org}/owner` answered 200 with round 0, version 0 and no holder, for organizations with saved writes. It used `explain`,
which a replica that has a problem answers by itself after 1 to 2 s. Turning that answer into a 503 would have failed the read long before its timeout,
so the route has its own request kind, which only the holder answers. `explain` keeps the partial answer, which is now a stated limit.

**An outdated check.** The probe required all replicas to name one holder 10 s after all were ready. A join now moves keys after a standby period and at a pace,
and one key moved from round 8 to 9 between two reads, 16 s after its new holder had joined. Every probe write was saved. Delaying the probe until the joins end
would have weakened the 10 s bound. The probe therefore accepts another holder only at a higher round, and only if `/v1/members` showed it as standby or joining.
At the end of the run every join must have ended, and the comparison is repeated with no exception. A second model read and accepted that change.

These runs used 86af0e2 with those two changes. Each was made once, and none had a violation. The local machine was less busy than before,
so the faults are those of the failed runs, and the load is not.

| Replicas | Seed | Stream | Seconds | Faults | Of a stream writer | Attempts of events |
| --- | ---: | --- | ---: | ---: | ---: | ---: |
| 4, local | 90317 | Off | 120 | 19 | | 93,506 |
| 4, local | 41871 | Off | 120 | 17 | | 148,558 |
| 4, local | 90317 | On | 120 | 19 | 6 | 142,166 |
| 4, local | 77203 | On | 120 | 16 | 5 | 165,834 |
| 10 machines | 1 | On | 270 | 18 | 3 or more | 292,091 |
| 3 machines, 40 MB of heap, default checkpoint period | 1 | Off | 150 | 5 | | 215,868 |

On 10 machines, four replicas each wrote a stream for at least two logs 12 s after a writer's kill, although the load fitted one stream. I did not observe whether they merge.

**Wrong guess.** I expected 40 MB to force the unloading of keys. The budget refused some fleet listings, but `state_loads_total` was 0 in the
samples that I read, so no run of this test covers unloading. It needs a workload with large entries.

The three runs at c953a63 in the [results](../../../acceptance/README.md#results) had no violation either.
