# Directory buckets

## Problem

The zonal tier runs on directory buckets of S3 Express One Zone, whose authentication, hosts, listings and checksums differ. No local server implements them, and nothing here has run against AWS.

## Choices

| Part | Choice | Not chosen |
| --- | --- | --- |
| Dialect | `DirectoryBucketDialect` wraps `S3Dialect`, and is selected by the bucket's name | The SDK's client, whose retries and threads the store stack replaces |
| Sessions | Created when the bucket is opened, and renewed by a timer at half of their lifetime | Renewal on use: the first fence or slot after a quiet period would wait for it |
| Lifetime | `Expiration` minus the response's `Date`, counted on the monotonic clock | The local wall clock, which may be skewed |
| A rejected session | Any 403, `ExpiredToken` or `InvalidToken` starts a renewal, at most two a second | A list of codes alone: I found none documented for sessions |
| Prefixes | The dialect lists the parent directory, and filters | Other object names for the zonal tier |
| As the regional store | Refused | Support: a zone's loss would lose data, and key listings resume by order |
| Emulated sessions | Stateless: the secret key is a MAC of the token | A table, which a restart would lose, unlike S3 |

The AWS SDK's client, with its own session handling, is the emulator's conformance test. That shows that the emulator speaks the protocol, not that its error codes are S3's:
only `InvalidRequest` for a prefix without a slash is from a reported response. The emulator also refuses object requests without a session, as the user guide describes.

`check` merges the audit trails of the four emulators by their commit times. One trail for all would need one process, which a fault could not kill by zone.
