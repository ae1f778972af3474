# Azure Blob Storage as a second dialect

## Problem

The product ran only on the S3 API, which Azure does not offer.

## Decisions

| Question | Chosen | Rejected |
| --- | --- | --- |
| Client | A `StoreDialect`, so connections, deadlines and hedges stay the same code | Azure's SDK, with its own HTTP stack and retries. Rule 10 needs to see every attempt of a conditional put |
| Object | One block blob, written with Put Blob | Append blobs for logs. They would be a second commit protocol, and Azurite's fences differ from those of some real accounts |
| Deletion | Blob Batch, 256 at a time | One request for each blob. A deletion is serial, so a stream's segments alone would keep it busy |
| Credentials | The account key | Entra ID. It cannot be tested against Azurite without TLS and a token issuer |

None of the rejected options was built.

## Differences that affect safety

- A create on an existing blob is 409 `BlobAlreadyExists`, a definite rejection. S3's 409 is a conflict with an unknown winner.
- 412 also reports a lease, and 404 a missing container. Only the error code counts as a false condition or an absent object.
- An ETag changes with every put, even of the same bytes, as on S3 with SSE-KMS.
- Soft delete keeps overwritten and deleted blobs. Only a deletion's response shows it, so the start-up probe fails when it removes its objects.

## Not verified

Nothing ran on Azure. The refusals of versioning and soft delete are tested only with written replies. A published benchmark saw a p99 of 16 s for 16 writers that race on one blob, so hedged puts need a measurement there.
