# Tokens with scopes, from a file that is polled

## Problem

A replica had one API token. Any sender of events could also void invoices. With one of three replicas changed to a new token, 129 of 388 requests got 401.

## Decision

`--tokens-file` lists tokens with scopes and an optional organization prefix. A rotation has both tokens in the file for a while. The three token flags became entries of the same table, so one check serves all.

| Question | Chosen | Rejected, by reasoning and without measurements |
| --- | --- | --- |
| Format | JSON | One token per line. A file that is read while half written is still valid, and a line that is cut before its prefix permits every organization |
| Reload | Read the file every second, and compare its bytes | `WatchService` and modification times. Kubernetes replaces a mounted secret by swapping a symbolic link above the file |
| An invalid file | Keep the previous tokens, and log a warning | Refuse everything: one typo would stop all billing. The cost is that a revocation in an invalid file has no effect |
| Lookup | A map by SHA-256 | A constant-time comparison with each token, whose cost grows with the tenants |
| A route without an organization in its path | Refused to tokens with a prefix, unless the route declares that it checks its body | Filtered listings. Cursors and counts would show other organizations, and a new route would be open by default |

An empty or null `org_prefix` is an error, since an unset template variable would otherwise widen the token. Jackson's syntax errors quote their input, so they are replaced by a fixed message.

Java clients still use `--api-token`. They send encoded commands of any application, whose scope the library does not know, over connections that are authenticated once.
