# Without the envelope, the HTTP status sums up the events

## Problem

A single event, an array, NDJSON and both CloudEvents modes got 400, and gzip got 415. syslog-ng could be made to send the envelope. In a store outage about 350 of its events were answered `unknown` inside status 200, and it resent none.

## Options for the status

| Option | Outcome |
| --- | --- |
| A failing status for every form | Programs that follow the manual resend only the failed events of a 200. They would resend whole batches, just when the fleet is overloaded |
| A query parameter for a strict status | Unsafe by default for exactly the senders that need it |
| **The envelope keeps 200; every other form sums up** | Chosen. No standard sender produces the envelope by itself |

A need to resend outranks a rejection. 503 promises that nothing was applied, so a request with saved and unavailable events gets 504. Rejections alone give 422, which shippers log and drop; the valid events are saved by then.

## Details

- The form is told from the content, not from `Content-Type`, which shippers and `curl` set arbitrarily.
- The ledger's form has always skipped unknown members, and log records often have `source`, `time` or `type`. So one pass collects the members of both forms, and an error counts only if its member belongs to the event's form.
- A CloudEvent is unique by `source` and `id`. With `id` alone, two gateways that count from 1 would lose each other's events as duplicates. `time` is required, because a retry must repeat the timestamp.
- The envelope's limit of 1,000 events is below what shippers send by default, and they drop a batch after 413. The other forms take 25,000.
- gzip is inflated on a body worker after the upload, through the same limit and memory reservation as an upload. On the event loop, one 64 KB chunk could become 64 MB.

## Check

syslog-ng 3.38 sent 8,000 events as NDJSON in batches of 500, through a pause of the store of 15 s. It got 504 five times, resent, and the totals were exact. The CloudEvents Java SDK is part of `EventSendersTest`.
