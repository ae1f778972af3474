# Threads of the runtime

## Problem

A replica runs on one core at 375 writes/s, where each thread hop is a context switch, and on
several cores at 170,000 writes/s, where the protocol thread is the limit.

## Options

Protocol-thread CPU per 1 MB put to the emulator over plain HTTP, where the body is hashed for the
signature. Three alternating runs of 100 puts after 100 for warm-up, so the JIT was probably not
finished. The machine was shared (load average 75 on 32 vCPUs).

| Option | CPU per put |
| --- | --- |
| One thread does everything | 6.0, 5.2, 5.6 ms |
| Signing and I/O on a store thread | 0.22, 0.27, 0.25 ms |

The cost of the extra hops on one core was not measured.

## Choice

The same code runs both ways: the adapters post to a store context and a network context, which are
the protocol thread itself with one processor. With two, [only the store has its own thread](../ownership/mass-failure.md#a-store-thread-with-two-processors). Submissions from other threads share one
wake-up, and so do the sends of one loop turn.

Netty empties its task queue before it polls, so a task that resubmits itself would starve I/O. The
scheduler therefore runs generations of tasks for [up to 500 µs](../../measurements/write-cpu.md#each-change-by-itself), and continues from a zero-delay timer.

## Start-up

Creating the loop, opening the bucket and binding the port, on one shared core, three alternating runs:

| JVM | CPU, user and system |
| --- | --- |
| Default | 2.5, 2.1, 2.1 s |
| With a class-data archive (`-XX:SharedArchiveFile`) | 1.3, 1.4, 1.4 s |

Without an archive, a whole replica used 3.3 to 4.5 s of CPU until `/readyz` under that load, which
misses the 3 s target. The credential providers after the environment's are loaded only if the chain
reaches them; that gain was not measured separately.

## Failures

- After a 412 from MinIO, the next request on that connection failed with "Connection was closed",
  in both runs that kept it. The adapter now retires a connection after a 412, and three runs were clean.
  Doing so for every store was a mistake: each hedged put has a rejected attempt, so a replica opened two connections a second. It now applies only to `Server: MinIO`.
- A ranged GET past the end (416) was first a failure, which would have retried a truncated page for
  ever. It is now an empty read, which the decoder reports as corruption.
