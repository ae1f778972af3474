# Tracing

## Problem

A platform team expects a caller's `traceparent` to continue through a service, and one slow write to show where it waited. A write here crosses up to three replicas and shares its commit with hundreds of others, so a span for each hop would need a context in every batch and segment.

## Decision

| Question | Chosen | Rejected |
| --- | --- | --- |
| Spans of the waits | The entry replica creates them from the write's [stage timing](stage-timing.md), which the answer brings back anyway. A traced write is always timed, with the weight 0 in the metrics unless it is a sample | Spans at the holder and the stream writer: contexts in batches, and clocks that must agree. The price is that the stages' spans have true durations, but follow each other in the usual order |
| What travels | Three `fixed64` ids, only of a sampled span, in the request and in a stored outbox entry, from feature level 3 on | The header's text: 55 bytes, parsed on the protocol thread, and a client could store any length. `tracestate` and baggage are dropped |
| The switch | `ReplicaBuilder.setOpenTelemetry` and `--tracing`. When off, each request costs null checks | `GlobalOpenTelemetry.get()` by default: it fixes the global instance as a no-op, so that an application's later registration fails |
| The exporter | The application's SDK, or the Java agent | An SDK and an OTLP sender in the distribution |

The Java client sends the ids of its current span whatever the feature level, which it does not know. Release 0.2.0 ignores the field, as it does `id_text`.
Queries, timers, jobs and the delivery of messages between keys have no spans. An export omits the ids of outbox entries.

## Evidence

`TracingTest` uses the SDK's in-memory exporter. Two replica processes with the Java agent 2.34.0 also sent OTLP to a small receiver. An invoice's collection gave one trace: the HTTP request, its write with `queue` 0.9, `apply` 13.8, `batch_wait` 0.9 and `root_put` 48.6 ms, the command, the delivery, whose span id the webhook's header had, and the write of its report.

Single HTTP events at saturation, three replicas on 8 cores, `--latency none`, in alternation:

| Build | Writes a second | Replica CPU for each, in microseconds |
| --- | --- | --- |
| Without the tracing code (2b0f2121) | 91,809; 114,916; 100,906 | 79.6; 64.3; 73.3 |
| With it, and off | 124,014; 108,989; 115,971 | 59.4; 67.8; 63.7 |

No cost is visible, but the runs of one build differ by 25%, so they exclude only a large one. The first run of the old build shared its host. The cost when tracing is on was not measured.
