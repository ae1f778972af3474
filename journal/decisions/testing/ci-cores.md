# Concurrent CI checks have disjoint cores

## Problem

On 32 cores, `.ci/run` started three Maven builds, each with up to six modules at a time and six test JVMs for each module. Later it ran four clusters at once.
Any of them could take the cores of a test with a real timeout, and one such test refuses a whole submission.

## Options

| Option | Assessment |
| --- | --- |
| One build at a time | The four longest modules took 20 minutes by themselves |
| Disjoint cores for all four checks | The simulations could not use the cores of real-time tests, which mostly wait |
| Disjoint cores for real-time checks, and `SCHED_IDLE` for simulations and models | Chosen. Unlike `nice`, it lets the kernel treat their cores as idle when another thread wakes |

Each build runs one module at a time, with at least two cores for each test JVM. Below 24 cores the checks run one at a time, on all cores.

The shares are estimates, and the options were not timed. The script prints each check's duration and cores, to adjust them.
