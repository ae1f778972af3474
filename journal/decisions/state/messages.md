# Messages between keys, and transfers

[The library manual](../../../docs/library.md#messages) has the behavior, rules 58 and 59 the protocol, `model/message.pml` the model, and `MessageSimulation` the faults and checks.

## Problem

HTTP could not move credit between organizations. An embedding application could, with an outbox whose handler submits the credit under a request id. But that id expires after 24 hours, a parked or restored entry can be older,
and a restore of either key makes the id unused again. Nothing stopped an erasure or a restore from removing one side of a transfer.

## Design

A message is an entry of one internal outbox, so retries, pauses, idle keys, handoffs and the export's barrier needed no new code. The sender numbers its messages. The receiver stores one record for each sender,
with a receipt for each decided message. Each attempt carries the sender's lowest pending number for that receiver, and the receiver drops the receipts below it and refuses those numbers.
All of this is in an ordinary namespace, so exports and standbys carry it without a format change.

| Case | Decision | Rejected |
| --- | --- | --- |
| Order | None. Up to 128 attempts of a key run at once | One message at a time for each pair needs only one receipt, but three commits in sequence allow about 6 messages a second |
| The lowest pending number | Read at each attempt | At the send: a backlog of N messages would all carry the same number, and rewrite a record of N receipts |
| The receiver rejects | The rejection is a receipt too, and the completion refunds | Without the receipt, a delayed attempt could be applied after the refund |
| The command throws, is unregistered, or the key is full | Pending, with the error, and never parked | A refund: another attempt may still be applied |
| The receiver is erased | The erasure keeps the receipts, which have a hash of the sender and no content. Hence the limit of 100,000 senders | Refusing messages from before the erasure: the sender could not know whether to refund |
| The sender is erased | Refused while a message is pending | Dropping the message loses an acknowledged transfer. Keeping it keeps erased content |
| A key is restored to a past version | Refused before the key's last message | Restoring the other key too spreads to every key that either has paid since. Keeping only the balances is the application's knowledge |
| A sender loses writes alone, as by `--independent-keys` or `--allow-incomplete` | A number that the receiver has passed, or has seen with other content, stays pending with `message_conflict` | Answering as a duplicate would lose the amount silently |
| Causal time | Each attempt and answer carries it, also without a standby | `CausalFloor` of the process starts only once a standby is known, and an attempt can outlast that |
| Exports | `--transfers` is off by default, because the first such replica makes exports read all keys three times and refuse `--partition` | Turning it on at the first transfer: one API call would break the operator's backup job |
| The ledger's target entry | Must exist, or the transfer is refunded | Creating it, as `add` does, sends money to misspelled and erased organizations |

## Measurements

`benchmarks/transfers.py`: two replicas and an emulator with `s3-standard` latency. They shared three cores with the Python client, on a busy machine. Each row is one run.

| Organizations | Debit saved: median, p99 | Completion read: median, p99 | 64 connections | Sum exact after the load |
| --- | --- | --- | --- | --- |
| 20, cold JVMs | 49 ms, 112 ms | 174 ms, 287 ms | 805 transfers/s | 0.8 s |
| 20 | 45 ms, 103 ms | 169 ms, 253 ms | 892/s | 0.7 s |
| 2 | 43 ms, 91 ms | 178 ms, 281 ms | 910/s | 0.2 s |
| 20, and one replica killed during the load | 47 ms, 122 ms | 167 ms, 312 ms | 730/s | 3.0 s |

A transfer takes four commits in sequence: the debit, the attempt, the credit and the completion. The rates are those of a closed loop, and not a maximum.

Seeds 1 to 400 of `MessageSimulation` passed, and 118 fresh ones with the final code.

## Open

- The simulator checks the sum in exports and promoted standbys, but does not start a fleet on them. `TransferExportTest` does that for one export. The acceptance test sends no transfers.
- The debit's commit could also count the first attempt, which would save one of the four.
- The holder's crash delays a running attempt by its timeout of 5 s.
- No command discards a message that stays pending.
- Not timed on an organization with 10 million events, or for the erasure of one with 100,000 senders.
