# Operator tools for embedded fleets

## Problem

`status`, `explain`, `orgs` and `jobs` need the HTTP API, which needed the ledger. In a trial, a packaged replica was therefore added to an embedded fleet.
It shared the ledger's commands, so the application check admitted it with a warning. It took keys, and 45 of 200 of the application's writes failed with `unsupported_command`.

## Tools

`AdminServer.start` serves the same listener with other routes. The listings use two queries that every replica has registered, so the application registers nothing.
It lists the application's timers under `/v1/jobs` and its outbox entries under `/v1/deliveries`, so the command line is unchanged.

| Rejected | Reason |
| --- | --- |
| A third listing in the ledger's API | `jobs` would scan a packaged fleet three times instead of twice |
| Queries that the application registers | A second call, which every replica must have made before a listing is complete |
| Retries through the server | Whether a parked entry may be sent again is the application's decision |

## A replica without the application

These options were compared by reasoning, not measured.

| Option | Result |
| --- | --- |
| Keys go only to the members with the most commands | The first replica of a deploy that adds an application takes every key |
| Members that lack what the majority has take no keys | Halfway through that deploy, half of the fleet loses its keys at once |
| A replica without the commands only forwards | In a rollback, the last old replica holds every key. Recovery, streams and the due index would each need the exception |
| Refuse a replica that lacks any recorded command | Blocks every rollback of a new command, and the documented removal of an old one |
| **Refuse a replica that lacks a whole namespace** | Chosen. Releases of one application differ by single commands, and another program by a namespace |

The `cluster` object records the namespaces. `--allow-missing-commands` replaces them with the replica's own, for the deploy or rollback that removes an application.
While a packaged fleet is being replaced by an embedding one, a packaged replica that crashes cannot start again without that flag.
