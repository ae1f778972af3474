# A fast tier of tests

## Problem

No test had a tag, so the only complete check was the whole build. At e826acb4, `mvn test -Dquick -DforkCount=4` took 12:04 minutes on four cores of a shared 32-core AMD EPYC, without the tests of earlier releases.
The goal was two minutes.

## Options

| Option | Verdict |
| --- | --- |
| Tag the fast tests | Rejected: a new test would be missing from the tier until someone tags it |
| Tag slow methods | Rejected: many classes spend their time in a shared fixture, and there are far more methods to keep tagged |
| Tag slow classes, and exclude them in a profile | Chosen |

## Numbers

All runs were single, with four forks and `-XX:TieredStopAtLevel=1`, from a tree without compiled classes.

| Classes tagged `slow` | Time |
| --- | --- |
| None | 724 s |
| The 98 that took 5.6 s or more, except the checks of the package structure | 121 s |
| Nine more that took over 5 s in that run | 105 s, for 1,636 tests |
| The tests of release 0.3.0, with eleven more, while all 32 cores were busy | 120 s, for 1,671 tests |

The tier omits the simulator's random seeds and most fault scenarios, so a change to the protocol still needs `./orgledger simulate`. Nothing enforces the tag, because a limit on wall time would fail on a busy machine.
