# Packages by job, and test tools under `tools/`

## Problem

At 04821e5a, `core` had 60,000 lines, and three of its packages had several jobs each. `runtime` held the event loop, an HTTP client, the S3 adapter, the opening of a bucket and the peer sockets.
`state` held the tree, the request-id index, their pages and the cluster's clock. `membership` held gossip, the peer links and the health checks. `ArchitectureTest` checks the order of packages, so it could not see a
dependency within one. A design review also found names that hid a class's job, such as `Custody`, `Symptoms` and `UploadGate`, and the word "slot" meant both an object of a stream and a unit of concurrency.

Work on several of these areas was about to start in parallel, so the moves had to come first.

## Method

A script made the moves and renames of commit ce9de236 from the compiler's symbol table. The digest of simulator seeds 1 to 300 is `7e1f7f1a0224dcb3` before and after.
No figure of speed was measured, because no behavior changed.

## Choices

| Question | Choice | Why |
| --- | --- | --- |
| One `tools` module, as the review proposed, or three | `harness`, `emulator` and `testkit` stay three Maven modules, below `tools/` | The tests of `core` depend on `harness`, and `testkit` depends on `core`, so one module would be a cycle |
| A module for the tools' commands, or a package | The package `cli.tools` | The packaged `demo` needs those commands, and they share their options with the other commands of `cli` |
| Where the page formats go | `page` has the formats of both the tree and the id runs | The page cache and the codec need both formats, and `tree` and `requestid` need the cache |
| Further packages | `time` and `bucket`, which the review did not propose | Without them, the new packages had cycles |

`runtime` became `loop`, `http`, `s3`, `bucket` and `tcp`. `state` gave up `time`, `page`, `tree` and `requestid`, and `membership` gave up `peer` and `health`. Units of concurrency are now "permits".

## Costs

- The distribution still contains the test tools.
- Metrics keep their documented names, so `takeover_slots_used` and `custody_keys` use the old words.
- `benchmarks/build-distribution.sh` compiles the current benchmark into older commits. It broke on the moved sources, and now rewrites the package of the commands for commits before the move.
