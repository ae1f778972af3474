# A large write showed a false event, or omitted a removed invoice

**Found by** an independent tester, a model, on real processes of 0.3.0. An invoice run over 8,000 meters appeared as a usage event, and the feed omitted an invoice that a large restore had removed.

**Cause.** A record keeps 4 MiB of old values, and the readers took an unknown one for an absent entry.

**Fix.** A run that writes an invoice has no event. A removed invoice without its old value is reported by its number. A record now drops its largest old values first, so that is rare.

**Test.** `IncompleteRecordTest`.
