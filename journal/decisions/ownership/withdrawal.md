# Withdrawal before weights

## The model

`simulate --deploy N --entry http --distribution zipf_sample --stolen-time 0.1` adds two things to the [CPU model](../testing/simulated-cpu.md), whose machines already differ in speed.

- Each host withholds 30 to 60% of its core for 5 to 20 s, during a tenth of the time. The depth and the duration were measured; the tenth is a guess.
- The keys are evenly spaced ranks of the 400 replicas' distribution, from the hottest. That key then has a fifth of the writes at 100 replicas and 6% at 400, so it is reported separately.

## Problem

With 100 replicas, seed 1, and 0.7 times the reference costs (a median core of 58%), three or four replicas were saturated at any time. Of the writes to other keys than the five hottest that took over 300 ms:

| Holder or entry replica | With weights | `--fixed-weight` |
| --- | --- | --- |
| The holder was over 90% busy | 2,501 | 6,588 |
| Only the entry replica was | 3,554 | 6,764 |
| Neither | 459 | 182 |
| p99 of all writes; writes over 1 s; moved keys | 292 ms; 1,824; 11,268 | 321 ms; 46; 0 |

So weights gained almost nothing, and made the far tail worse. A replica's own keys are a quarter of its load: the rest is its share of the HTTP requests, which it forwards.

## Design

A replica whose timers are over 8 ms late four times in a row turns unready for 20 s, and keeps its keys. Weights wait 6 s for the effect.
