# Bugs

Each file has one bug: its symptom, its cause, and its fix and test or the reason why it has none.

## Open

- [A request's own pages get its write refused (open)](open/own-pages-refuse-write.md)
- [A step of a clock delays jobs (open)](open/clock-step-delays-jobs.md)
- [The absent receiver of a refunded transfer is listed (open)](open/refunded-receiver-is-listed.md)
- [The feed's partitions differ from those of the other commands (open)](open/feed-partitions-differ.md)
- [Slow interval puts refuse a joiner while the standby is unreachable (open)](open/slow-intervals-refuse-joiner.md)
- [The feed returns erased content before the erasure's marker (open)](open/feed-before-erasure-marker.md)
- [A disputed time ran jobs early, and reached invoices and webhooks](open/brief-clock-jump-runs-jobs.md)
- [A deleted stream segment lost saved writes silently](open/deleted-segment.md)
- [One log that closes no time blocks all erasures (open)](open/stalled-log-blocks-erasures.md)
- [A saturated link to the store saves few writes (open)](open/saturated-link-saves-few-writes.md)
- [A duplicated put stores erased content again, until the last sweep](open/duplicated-upload-after-erasure.md)
- [A command that halts the JVM stops every holder (open)](open/halting-command-stops-every-holder.md)
- [An id applies again after 24 hours (open)](open/id-applies-again-after-a-day.md)
- [A quick deploy of four replicas at the next scale's density failed writes (open)](open/deploy-at-double-density.md)
- [Key moves on saturated cores delay writes by over 10 s (open)](open/key-moves-saturate-cores.md)
- [Two kills quarantined a correct operation for good](open/kills-quarantine-correct-operation.md)
- [Polls that were 1 s apart missed a late quarantine entry](open/poll-misses-latest-quarantine-entry.md)
- [Each retry of a write that a proxy refused sealed a replica](open/late-413-seals-replicas.md)
- [One batch of too many new keys is refused only at its timeout (open)](open/one-batch-of-new-keys-times-out.md)
- [Seeds that have failed](open/seeds-that-fail.md)
- [Latency at 400 replicas with HTTP and Zipf keys](open/latency-at-400-replicas.md)
- [Leads that led to no change](open/leads-without-a-fix.md)
- [Limits that have no fix](open/limits-without-a-fix.md)
- [One organization's unanswered webhooks delayed all others](open/one-key-takes-all-delivery-slots.md)
- [The soak has little margin to its latency bound](open/soak-exceeds-latency-bound.md)
- [What a promotion without the primary cannot know (open)](open/promotion-without-evidence.md)
- [A root that nobody can put blocks its keys (open)](open/root-that-nobody-can-put.md)
- [Replicas with no better peer in reach stay ready (open)](open/shared-faults-stay-ready.md)
- [Shared timeouts make replicas of a large fleet withdraw (open)](open/shared-timeouts-withdraw-replicas.md)
- [Usage that a restore by 0.3.0 has undone can be billed again (open)](open/resend-after-restore-by-old-release.md)
- [An undone event can be credited twice, until a later invoice (open)](open/undone-event-is-credited-twice.md)
- [The store's concurrency limit missed its bounds with other seeds (partly fixed)](open/throttling-bounds-by-seed.md)
- [A put that timed out replaced later puts on MinIO](open/timed-out-put-rolls-back-minio.md)
- [A seed with a tiny memory budget misses the deadline of jobs](open/tiny-budget-misses-job-deadline.md)
- [A voided invoice and its replacement were both charged](open/void-of-unanswered-invoice.md)

## Fixed: commit

- [Erased content stayed in a bucket that was declared destroyed](fixed/commit/erased-content-in-declared-bucket.md)
- [A declaration of two destroyed buckets lost writes that followed it](fixed/commit/declaration-covers-later-writes.md)
- [After an accepted zonal loss, an invoice repeated a number, and was paid for more than its charge](fixed/commit/accepted-loss-raises-no-epoch.md)
- [After an accepted zonal loss, later transfers were never credited](fixed/commit/accepted-loss-blocks-transfers.md)
- [A replica that was paused during an accepted zonal loss repeated invoice numbers](fixed/commit/paused-replica-misses-loss-epoch.md)
- [After an accepted zonal loss, older jobs never ran](fixed/commit/accepted-loss-stops-jobs.md)
- [After an accepted zonal loss, a credited transfer stayed pending](fixed/commit/accepted-loss-leaves-transfer-pending.md)
- [An accepted zonal loss dropped a charged invoice, and its usage was charged again](fixed/commit/accepted-loss-drops-charged-invoice.md)
- [An accepted zonal loss dropped the credit of a completed transfer](fixed/commit/accepted-loss-drops-credit.md)
- [After an accepted zonal loss, a complete erasure stayed in the feed and the standby](fixed/commit/accepted-loss-drops-erasure-record.md)
- [A wrong endpoint, or a new set, replaced what the zonal record knew](fixed/commit/zonal-record-is-overwritten.md)
- [A zonal bucket that returned with old data kept erased content](fixed/commit/restored-zonal-bucket-keeps-erased-content.md)
- [A feed consumer lacked the changes before a dropped erasure](fixed/commit/feed-omits-changes-after-lost-erasure.md)
- [The feed returned erased content](fixed/commit/feed-returns-erased-content.md)
- [After an accepted zonal loss, a kept write lacked its record and its custody](fixed/commit/accepted-loss-keeps-checkpoint.md)
- [A standby kept writes that an accepted zonal loss had dropped](fixed/commit/standby-copies-dropped-writes.md)
- [After an accepted zonal loss, a lossless promotion lost later writes](fixed/commit/accepted-loss-repeats-archived-versions.md)
- [One batch over many keys stopped every replica](fixed/commit/batch-stalls-protocol-thread.md)
- [A closed log retained its states and reservations](fixed/commit/closed-log-retains-memory.md)
- [A cold start kept commit streams apart for five minutes](fixed/commit/cold-start-keeps-streams-apart.md)
- [A long commit interval delayed failover](fixed/commit/commit-interval-delays-failover.md)
- [A replica that lost the store and then its peers did not refuse requests](fixed/commit/cut-off-after-fence.md)
- [The simulator's erasure check matched by chance](fixed/commit/erasure-check-false-match.md)
- [An erasure's `completed_at` had the holder's wrong wall clock](fixed/commit/erasure-completion-time.md)
- [The erasure of a restored organization answered `"paused": false`](fixed/commit/erasure-reports-resumed.md)
- [An erasure waited for a checkpoint of the erased content](fixed/commit/erasure-waits-for-checkpoint.md)
- [An erasure waited for the takeover of every other key in a sealed log](fixed/commit/erasure-waits-for-other-takeovers.md)
- [Without the permission to delete, an erasure stayed pending](fixed/commit/erasure-without-delete-permission.md)
- [A fence could skip a slot that its listing omitted](fixed/commit/fence-skipped-slot.md)
- [A fenced holder answered `duplicate` for an undone event](fixed/commit/fenced-holder-confirms-undone-event.md)
- [No sweep deleted erased content that a duplicated put stored in the history](fixed/commit/history-objects-outlive-sweeps.md)
- [A large sealed log delayed every erasure](fixed/commit/large-log-delays-erasure.md)
- [Bursts over many keys delay small writes (partly open)](fixed/commit/large-records-fill-root.md)
- [A late batch got no root commit after the stream saved an earlier one](fixed/commit/late-batch-gets-no-root.md)
- [An interval object between two listings delayed an erasure by over 6 minutes](fixed/commit/late-interval-object-stalls-erasure.md)
- [Reads of a sealed log kept records and gaps on the heap without a reservation](fixed/commit/log-reads-without-reservation.md)
- [A log with over 32,768 unavailable keys got no early trim](fixed/commit/many-unavailable-keys-delay-trim.md)
- [A restart of a partition's maintainer delayed an erasure by over 6 minutes](fixed/commit/new-maintainer-misses-pending-erasure.md)
- [The write p99 doubled for periods of seconds](fixed/commit/periods-of-stream-fallbacks.md)
- [A debit that had got 409 or 422 was applied after a restore](fixed/commit/rejected-debit-applies-after-restore.md)
- [A later rejection hid a write that a restore had brought back](fixed/commit/rejection-hides-restored-write.md)
- [A replica that could not open its log blocked every erasure](fixed/commit/rejoining-replica-blocks-erasure.md)
- [A full survivor trimmed unchanged logs repeatedly](fixed/commit/repeated-trims-of-unchanged-log.md)
- [Each new recoverer restarted the wait before a trim](fixed/commit/restart-postpones-trim.md)
- [A second sealed log delayed an erasure beyond 2 minutes](fixed/commit/second-sealed-log-delays-erasure.md)
- [A member object was deleted before its log's runs](fixed/commit/member-deleted-before-runs.md)
- [One slow zonal bucket exhausted the stream writer's heap](fixed/commit/slow-zonal-bucket-exhausts-heap.md)
- [With the commit stream, a failover stopped while LISTs failed](fixed/commit/stream-failover-needs-list.md)
- [With the commit stream, a slow store link fails writes](fixed/commit/stream-saturates-link.md)
- [Restarts of a stuck key's successor postponed the trim of its log](fixed/commit/successor-restarts-postpone-trim.md)
- [A versioned bucket kept erased content](fixed/commit/versioned-bucket-erasure.md)
- [An undecided read of zonal buckets was reported as corruption](fixed/commit/undecided-read-names-wrong-buckets.md)
- [A waiting read delayed the answers of saved writes](fixed/commit/read-delays-saved-answers.md)

## Fixed: http

- [A half-closed HTTP connection got no answer](fixed/http/half-closed-connection.md)
- [One sampled batch made spans for each of its writes](fixed/http/sampled-batch-floods-spans.md)
- [Valid events were refused for a member or an encoding](fixed/http/valid-events-refused.md)
- [`--tokens-file` did not cover the peer port, and an error quoted a token](fixed/http/tokens-file-misses-peer-port.md)
- [A reserved key got 500 on reads, and stopped a whole import](fixed/http/reserved-key-gets-500.md)
- [`explain` named other organizations](fixed/http/explain-names-other-keys.md)
- [A withdrawn replica refused the fleet listings](fixed/http/withdrawn-replica-refuses-listings.md)
- [One Java event made pages of the feed malformed](fixed/http/malformed-properties-break-pages.md)
- [The API token reached an admin-only version of a command](fixed/http/admin-only-version.md)
- [An answer had later content than its version](fixed/http/answer-newer-than-version.md)
- [Admitted writes of a burst of new keys timed out](fixed/http/burst-of-new-keys-times-out.md)
- [An overloaded fleet stayed overloaded](fixed/http/overload-outlasts-its-cause.md)
- [A flood of batches with several organizations delayed all other requests](fixed/http/flood-of-mixed-batches.md)
- [A flood of one organization's reads delayed all others](fixed/http/flood-of-reads.md)
- [A saturated replica starved its own history, and refused writes](fixed/http/saturation-starves-interval-objects.md)
- [A short overload caused refusals for half a minute](fixed/http/short-overload-refuses-attempts.md)
- [A gzip body got 200 without the events of its damaged second member](fixed/http/damaged-gzip-member-drops-events.md)
- [A deeply nested member of a `paid` answer left the invoice collecting](fixed/http/deep-answer-member.md)
- [One replica's denied LISTs kept all erasures pending](fixed/http/denied-listing-blocks-erasures.md)
- [A deploy failed fleet listings](fixed/http/drain-fails-fleet-listings.md)
- [Empty gzip members overflowed the stack, and leaked their reservation](fixed/http/empty-gzip-members-leak-memory.md)
- [A failed `equals` quarantined all transactions of an organization](fixed/http/equals-blocks-protocol-thread.md)
- [`equals` failed on a value from the Java client](fixed/http/equals-compares-text.md)
- [An event with a repeated member was saved](fixed/http/event-with-repeated-member.md)
- [An exponent near 2^31 got 500](fixed/http/exponent-overflow.md)
- [The start of a flood delayed other keys on its link](fixed/http/flood-delays-its-link.md)
- [A flood of one organization's batches delayed all others](fixed/http/flood-of-batches.md)
- [A flood of one organization over thousands of connections delayed all others](fixed/http/flood-queues-in-kernel.md)
- [Clients generated from the OpenAPI document did not work](fixed/http/generated-clients.md)
- [The generated TypeScript client could not send two conditions](fixed/http/generated-conditions-rejected.md)
- [`x` was a valid token](fixed/http/guessable-token.md)
- [Queued bodies held the memory that parsing needed](fixed/http/large-bodies-livelock.md)
- [A short listing after many deletes was rejected](fixed/http/listing-after-deletes-is-rejected.md)
- [A listing ended at an absent head](fixed/http/listing-ends-at-absent-head.md)
- [`equals` compared a long exponent as text](fixed/http/long-exponent-compared-as-text.md)
- [`"equals": null` failed beside `"exists": false`](fixed/http/null-equals.md)
- [Numbers with exponents exhausted the heap](fixed/http/number-expansion.md)
- [A quoted CloudEvents header billed another organization](fixed/http/quoted-cloudevent-header.md)
- [Some reads ignored `timeout_ms`](fixed/http/reads-ignore-timeout.md)
- [Wrong tokens were not logged](fixed/http/refused-tokens-unlogged.md)
- [A scraper needed the token that can write](fixed/http/scraper-can-write.md)
- [A fleet listing had no end while reads timed out](fixed/http/stalled-fleet-listing.md)
- [A steady reader was disconnected](fixed/http/steady-reader-disconnected.md)
- [Answers without parser limits crashed or blocked a replica](fixed/http/unlimited-answer-members.md)
- [Unread answers held more than their earlier bound](fixed/http/unread-answers-exceed-bound.md)
- [Steady uploads got large transactions refused](fixed/http/uploads-block-large-bodies.md)
- [Two headers consumed a part of the next request](fixed/http/websocket-headers-consume-next-request.md)

## Fixed: ledger

- [An application's command named `usage` stopped the change export](fixed/ledger/foreign-usage-command-stops-export.md)
- [Usage windows omitted imported usage once it was invoiced](fixed/ledger/windows-omit-imported-usage.md)
- [A large write showed a false event, or omitted a removed invoice](fixed/ledger/unknown-old-value-read-as-absent.md)
- [After a restore, a late event moved usage between invoices](fixed/ledger/resent-late-event-changes-invoice.md)
- [An invoice listed too few events, or another invoice's](fixed/ledger/invoice-lists-wrong-events.md)
- [A restore missed six ways in which a run was replaced](fixed/ledger/restore-misses-replaced-run.md)
- [Many conditions, or many overlapping invoices, made a request fail](fixed/ledger/large-requests-fail.md)
- [The query for unpaid invoices omitted imported ones](fixed/ledger/unpaid-query-omits-imports.md)
- [Listings failed after a command that recorded and billed usage](fixed/ledger/command-records-and-bills-usage.md)
- [Reads of the time after an import got 410](fixed/ledger/import-hides-later-times.md)
- [A new event under an erased id was dropped as a duplicate](fixed/ledger/erased-id-drops-new-event.md)
- [An event that two restores had undone was billed again](fixed/ledger/event-of-two-kept-invoices.md)
- [After a restore, the invoice of its period omitted a new job's run](fixed/ledger/new-job-run-leaves-its-period.md)
- [After a restore and an import, a resent event was billed again](fixed/ledger/export-omits-undone-events.md)
- [A rejection before an import hid the first invoice's events](fixed/ledger/rejection-before-import-hides-events.md)
- [An import kept an undone record of an id in place of its live one](fixed/ledger/import-merges-undone-ids.md)
- [Repeated usage was billed again if its order among the invoices was unknown](fixed/ledger/resent-usage-without-version.md)
- [Each resent event decoded every invoice since its first version](fixed/ledger/resent-event-reads-every-invoice.md)
- [A restore added an entry for each event job and day, and could not be undone](fixed/ledger/restore-adds-entry-per-job-and-day.md)
- [A resent event was billed again beside a kept invoice](fixed/ledger/resent-event-is-billed-again.md)
- [A restore revived a job beside its pending replacement](fixed/ledger/revived-job-beside-pending-replacement.md)
- [After one import, an edit in any later pause failed a new job](fixed/ledger/paused-edit-fails-job-after-old-import.md)
- [An added time of day shared its periods with a moved one](fixed/ledger/added-time-shares-period.md)
- [A cancelled job skipped a run when it got the same instants in another zone](fixed/ledger/cancelled-job-skips-run-in-other-zone.md)
- [A cancelled job with a new time of day used the date of its former zone](fixed/ledger/cancelled-job-uses-date-of-former-zone.md)
- [A job that caught up sent no webhook](fixed/ledger/catch-up-sends-no-webhook.md)
- [A chunked 204 failed the next webhook on its connection](fixed/ledger/chunked-204-fails-next-webhook.md)
- [One edit of a daily job's zone and time of day dropped a date](fixed/ledger/combined-edit-drops-date.md)
- [A moved run whose period had an invoice accepted another](fixed/ledger/covered-period-accepts-second-invoice.md)
- [The accepted currencies depended on the JDK](fixed/ledger/currency-depends-on-jdk.md)
- [A delayed attempt left after its entry was gone, or with little of its timeout](fixed/ledger/delayed-webhook-send.md)
- [A schedule with over 48 runs a day lost runs when it moved east](fixed/ledger/dense-schedule-moves-east.md)
- [A restore billed the period of a postponed run twice](fixed/ledger/disambiguated-invoice-id-covers-no-period.md)
- [A cycle of edits added or dropped a run](fixed/ledger/edit-cycle-changes-run-count.md)
- [The answer to an erased id confirmed its content](fixed/ledger/erased-id-confirms-content.md)
- [Events without a timestamp in their request id skipped the rules of events](fixed/ledger/events-skip-window-of-request-ids.md)
- [An invoice over 10,000 meters with format 1 history is quarantined](fixed/ledger/format1-invoice-is-quarantined.md)
- [An edit that kept an hourly job's instants changed its webhook ids](fixed/ledger/hourly-edit-changes-periods.md)
- [An hourly job lost a run when it moved by half an hour and back](fixed/ledger/hourly-job-skips-period.md)
- [Listings failed over usage of an older quarter hour from a custom command](fixed/ledger/included-usage-of-older-quarter-hour.md)
- [`hasInvoice` missed an invoice in an application command](fixed/ledger/invoice-lookup-outside-namespace.md)
- [A job edit blocked the protocol thread](fixed/ledger/job-edit-blocks-protocol-thread.md)
- [Jobs 1 ms apart ran in the wrong order](fixed/ledger/job-order-within-millisecond.md)
- [0ae465f cannot change an invoice with many unpriced meters](fixed/ledger/large-invoice-after-rollback.md)
- [A large answer left a charged invoice collecting](fixed/ledger/large-webhook-answer.md)
- [Two faults of a receiver's answer failed valid attempts](fixed/ledger/lenient-webhook-answers.md)
- [A moved one-time job ran twice](fixed/ledger/moved-failed-run-billed-twice.md)
- [A moved one-time run ignored the invoice that replaced it](fixed/ledger/moved-one-time-run-ignores-invoice.md)
- [A moved one-time run accepted an invoice under each of its times](fixed/ledger/moved-run-accepts-two-invoices.md)
- [A null price was refused](fixed/ledger/null-price-refused.md)
- [A collection on 0ae465f was charged again after a restore](fixed/ledger/old-holder-collects-moved-invoice.md)
- [An invoice that 0ae465f accepted did not follow an edit](fixed/ledger/old-holder-invoice-loses-period.md)
- [A holder of 0ae465f charged a moved one-time run again](fixed/ledger/old-holder-repeats-moved-one-time-run.md)
- [A holder of 0ae465f skipped an invoice, or marked one paid without a charge](fixed/ledger/old-holder-reuses-period.md)
- [An outbox backlog read the same pages for every write](fixed/ledger/outbox-backlog-rereads-pages.md)
- [Over 1,000 jobs of one millisecond run out of order](fixed/ledger/over-a-thousand-tied-jobs.md)
- [A run's own invoice replaced a later run](fixed/ledger/own-invoice-replaces-later-run.md)
- [A period id charged a past run again after an edit of the dates](fixed/ledger/period-invoice-after-edit-of-dates.md)
- [An invoice `JOB-PERIOD_` replaced no run of an unmoved job](fixed/ledger/period-invoice-of-unmoved-job.md)
- [Prices without `usage_before_millis` were ignored](fixed/ledger/prices-without-period-end.md)
- [A job id that looked qualified collided with another job](fixed/ledger/qualified-job-id.md)
- [A resent `collect` started a second collection after a restore](fixed/ledger/resent-collect-after-restore.md)
- [A restore sent one run's webhook under a second id, or with another body](fixed/ledger/restore-changes-webhook-of-edited-job.md)
- [A restore charged a rescheduled job twice](fixed/ledger/restore-charges-moved-run-twice.md)
- [A restore forgot a payment by `pay`](fixed/ledger/restore-forgets-payment.md)
- [A restore guessed wrongly which invoice a paid one replaces](fixed/ledger/restore-guesses-replaced-invoice.md)
- [A replica of 0.3.0 charged twice during or after a restore](fixed/ledger/restore-in-mixed-fleet.md)
- [A restore moved a removed invoice's usage into a later period](fixed/ledger/restore-moves-usage-of-removed-invoice.md)
- [A restore did not pause an organization whose job has over 512 bytes](fixed/ledger/restore-of-large-job-does-not-pause.md)
- [A restore reopened a void invoice whose replacement was paid](fixed/ledger/restore-reopens-replaced-invoice.md)
- [A restore revived a cancelled job whose replacement was paid](fixed/ledger/restore-revives-replaced-job.md)
- [A restore revived a run whose fee another invoice had charged](fixed/ledger/restore-revives-run-that-another-invoice-charged.md)
- [A second restore, or a replaced webhook job, repeated a run](fixed/ledger/restores-lose-job-record.md)
- [A bulk retry resent collections that the provider had forgotten](fixed/ledger/retry-resends-expired-collection.md)
- [A holder of 0ae465f skipped two runs for one invoice](fixed/ledger/reverted-edit-skips-period.md)
- [`createRunInvoice` wrote into the application's entries](fixed/ledger/run-invoice-outside-namespace.md)
- [An edit that kept a run's instant changed its webhook id](fixed/ledger/same-instant-edit-changes-period.md)
- [A settled collection was charged again under a new id](fixed/ledger/settled-collection-gets-new-id.md)
- [A change of time zone dropped a run](fixed/ledger/time-zone-edit-drops-run.md)
- [A transfer number named two transfers](fixed/ledger/transfer-number-names-two.md)
- [Undone edits made a later edit add or drop a run](fixed/ledger/undone-edits-change-later-edit.md)
- [An edit back restored a run, but not its period](fixed/ledger/undone-schedule-loses-periods.md)
- [Many meters made every invoice too large](fixed/ledger/unpriced-meters-block-invoices.md)
- [`void` needed no confirmation after a late payment of another amount](fixed/ledger/void-after-mismatched-payment.md)
- [A full survivor ran no job of the logs that waited for memory](fixed/ledger/waiting-logs-run-no-jobs.md)
- [Webhooks went only to the first address of the receiver](fixed/ledger/webhook-uses-first-address.md)

## Fixed: library

- [`drain` and `handOffKeys` waited for a concurrent start beyond their timeouts](fixed/library/drain-waits-for-start.md)
- [A pool that discards tasks left futures incomplete until `close`](fixed/library/discarding-executor.md)
- [`advanceClock` parks an entry whose handler succeeds](fixed/library/advance-clock-parks-entry.md)
- [`advanceClock` did not do what its Javadoc said](fixed/library/advance-clock.md)
- [A blocking request hash was not quarantined](fixed/library/alias-hash-not-quarantined.md)
- [An application's outbox entry was taken for the ledger's](fixed/library/application-webhook-outbox.md)
- [A callback pool whose rejection policy blocks deadlocked](fixed/library/blocking-executor-deadlocks.md)
- [Callback threads lacked the class loader of the application](fixed/library/callback-class-loader.md)
- [The Java client stayed on a cut-off replica](fixed/library/client-ignores-healthy-seed.md)
- [The Java client refused a large write of a key with a small backlog](fixed/library/client-refuses-large-write-of-busy-key.md)
- [The Java client repeated reads whose response was in transit](fixed/library/client-repeats-large-reads.md)
- [The Java client reported `unknown` for a write that was not applied](fixed/library/client-retries-at-deadline.md)
- [The Java client hid `too_many_keys`](fixed/library/client-retries-too-many-keys.md)
- [`close` waited for a start whose store did not answer](fixed/library/close-waits-for-blocked-start.md)
- [Commands whose names have the same hash code were duplicates](fixed/library/command-name-hash-collision.md)
- [A replica started with a damaged quarantine, and ran its operations](fixed/library/damaged-quarantine-ignored.md)
- [A graceful restart counted as a failed trial](fixed/library/drain-fails-quarantine-trial.md)
- [A surviving run hid the exits of a command that fills the heap](fixed/library/surviving-run-clears-exit.md)
- [`System.exit` in a callback deadlocked with a closing shutdown hook](fixed/library/exit-in-callback-deadlocks.md)
- [Expired calls of one key got all new keys refused](fixed/library/expired-calls-accumulate.md)
- [A full executor ran callbacks on the protocol thread](fixed/library/full-executor-blocks-protocol-thread.md)
- [A run that 0ae465f had refused got a later price](fixed/library/guard-counts-as-failed-run.md)
- [An included command kept its changes after a rejection](fixed/library/included-command-partial-change.md)
- [A joiner ran a command that was quarantined during its start](fixed/library/joiner-misses-quarantine-entry.md)
- [After many failures, a quarantined command blocked a third holder](fixed/library/limited-polls-miss-quarantine-entry.md)
- [The answer to a large outbox message was never saved](fixed/library/large-message-blocks-completion.md)
- [A request that read over a fifth of the heap was told to retry](fixed/library/large-read-is-retried-forever.md)
- [A replica that was cut off dropped a late payment](fixed/library/late-answer-dropped.md)
- [A late payment was dropped on a key at its size limit](fixed/library/late-answer-on-full-key.md)
- [Results of writes after `close` left a serial executor](fixed/library/late-result-leaves-serial-executor.md)
- [After an incomplete promotion, new transfers were debited and never credited](fixed/library/lost-sender-repeats-sequences.md)
- [`orgledger jobs` filled the heap of an embedding application](fixed/library/pending-work-listing-exhausts-heap.md)
- [A quarantine reordered jobs](fixed/library/quarantine-reorders-jobs.md)
- [An item under a command's new name did not stop 0ae465f](fixed/library/quarantine-under-new-name.md)
- [A refused answer was dropped, and its webhook was sent again](fixed/library/refused-answer-dropped.md)
- [Renaming a command lifted its quarantine](fixed/library/rename-lifts-quarantine.md)
- [A resumed holder ran a quarantined timer](fixed/library/resumed-holder-runs-quarantined-command.md)
- [A reused array changed a pending write](fixed/library/reused-array-changes-write.md)
- [The Spring example joined before it had its web port](fixed/library/spring-example-joins-before-bind.md)
- [The start timeout did not cover the store](fixed/library/start-timeout-ignored.md)
- [A surviving run clears the exit of another input (open)](fixed/library/surviving-run-clears-exit.md)
- [An unusual throwable stopped replicas or dropped results](fixed/library/throwable-escapes-callback.md)
- [Timers that waited after a rollback were not reported](fixed/library/unsupported-timers-unreported.md)

## Fixed: membership

- [A fault of a shard made every replica probe it several times a second](fixed/membership/shared-fault-makes-all-probe.md)
- [A restart in a fleet of two skipped the join](fixed/membership/restart-among-two-skips-join.md)
- [A shard that was slow for all sealed healthy replicas](fixed/membership/slow-shard-seals-healthy-replicas.md)
- [A mild fault of most replicas moved all load to the rest](fixed/membership/mild-fault-seals-majority.md)
- [Hundreds of simultaneous starts overloaded the first shard](fixed/membership/mass-start-overloads-first-shard.md)
- [Large messages failed if a peer port accepted no new connection](fixed/membership/bulk-connection-fails-to-open.md)
- [A rolling deploy failed writes on a slow peer link](fixed/membership/deploy-on-slow-peer-link.md)
- [One root whose gets failed blocked cold starts and rejoins](fixed/membership/failing-root-blocks-joins.md)
- [A replica sent gossip to itself](fixed/membership/gossip-to-own-address.md)
- [Idle connections without a token failed the probes](fixed/membership/idle-connections-fail-probes.md)
- [An idle replica did not notice that it had lost a shard](fixed/membership/idle-replica-misses-shard-fault.md)
- [Joiners that reached no serving replica were ready beside it](fixed/membership/joiners-outnumber-fleet.md)
- [A rotation of the peer keys sealed a replica whose put was late](fixed/membership/key-rotation-seals.md)
- [A large value on a slow peer link sealed a healthy replica](fixed/membership/large-frame-blocks-pings.md)
- [Relays for many cut links took up to a minute](fixed/membership/many-cut-links.md)
- [A replica was sealed when its DNS name moved](fixed/membership/moved-dns-name-seals.md)
- [Incomplete TLS handshakes exhausted the heap](fixed/membership/peer-handshakes-exhaust-heap.md)
- [A health probe with a wrong digest hid a prefix fault](fixed/membership/probe-digest-hides-faults.md)
- [Links that reject connections caused repeated seals](fixed/membership/refused-links-repeat-seals.md)
- [Without TLS, a relayed handshake was not detected](fixed/membership/relayed-handshake.md)
- [A stall of the links for 0.9 s sealed replicas](fixed/membership/short-link-stall-seals.md)
- [A short stall of its peer made a withdrawn replica fail requests](fixed/membership/short-stall-cuts-off-withdrawn-replica.md)
- [A burst on a slow store link never ended](fixed/membership/slow-link-livelock.md)
- [A replica that reached no running peer was ready](fixed/membership/unreachable-joiner-is-ready.md)
- [A withdrawn replica got no answers through a relay](fixed/membership/withdrawn-replica-gets-no-relayed-answer.md)
- [A withdrawn replica did not find its only peer's new log](fixed/membership/withdrawn-replica-loses-peer.md)
- [1,000 replicas did not start together](fixed/membership/thousand-replicas-do-not-start.md)
- [Packet loss of under 1 s sealed a healthy replica](fixed/membership/packet-loss-seals.md)
- [A replica that lost its large store packets kept its keys](fixed/membership/large-packets-keep-keys.md)
- [A replica without access to one prefix kept its keys](fixed/membership/prefix-fault-keeps-keys.md)
- [One 409 ended the probes of an idle shard](fixed/membership/conflict-ends-idle-probes.md)

## Fixed: operations

- [The copy of a key with a future time blocked a standby](fixed/operations/future-key-blocks-standby.md)
- [A partitioned export of changes repeated invoices at version 0](fixed/operations/partitioned-export-repeats-invoices.md)
- [Partitions of two exports, and a truncated export of format 1, imported with exit code 0](fixed/operations/unverifiable-export-imports.md)
- [An earlier release restored a newer export in part](fixed/operations/earlier-release-restores-part.md)
- [After a restore and an import, a resent `collect` started a second collection](fixed/operations/export-omits-undone-collect.md)
- [`fsck` missed a deleted interval object or manifest](fixed/operations/fsck-misses-gap-in-archive.md)
- [The manual's query changed identifiers, or failed](fixed/operations/unpaid-query-infers-types.md)
- [A cursor of feature level 3 from after a lossy promotion was accepted](fixed/operations/level-3-cursor-passes-promotion.md)
- [One saved write before a restore made it repeat invoice numbers](fixed/operations/write-before-restore-repeats-numbers.md)
- [An import wrote tiers and messages into a cluster at feature level 2](fixed/operations/import-ignores-feature-level.md)
- [`promote` replaced a healthy primary, and lost acknowledged writes](fixed/operations/promote-infers-lost-primary.md)
- [An export forgot that a loss may have dropped a delivery attempt](fixed/operations/export-forgets-lost-attempts.md)
- [A promotion without the primary lost an import from before its cut](fixed/operations/lossy-promotion-loses-import.md)
- [`lossless true` with a damaged history of the standby](fixed/operations/promotion-keeps-damaged-history.md)
- [A promotion that waited for an accepted zonal loss reused invoice numbers](fixed/operations/promotion-misses-accepted-loss.md)
- [A replaced primary started again while it could not reach its standby](fixed/operations/stopped-primary-starts-unchecked.md)
- [One delayed put of a dead replica let a replaced primary start](fixed/operations/delayed-put-starts-replaced-primary.md)
- [`promote --partition` trusted the checks of an earlier attempt](fixed/operations/promotion-trusts-old-marks.md)
- [`promote --primary-lost` refused an intact standby right after a large import](fixed/operations/finished-import-refuses-promotion.md)
- [A backlog of records starved a standby's first copy](fixed/operations/backlog-starves-first-copy.md)
- [A standby that was created again blocked webhooks and erasures](fixed/operations/recreated-standby-blocks-primary.md)
- [No retry sent a webhook that a lossy promotion had parked](fixed/operations/parked-webhook-cannot-be-retried.md)
- [A standby kept duplicated puts of erased content, and expired ids](fixed/operations/standby-has-no-sweeps.md)
- [A promotion completed an erasure whose content was still in the history](fixed/operations/promotion-completes-erasure-early.md)
- [`promote --require-primary` finished a lossy promotion](fixed/operations/repeated-promotion-stays-lossy.md)
- [A delayed copy of a key left its writes out of a promoted feed](fixed/operations/late-copy-after-incomplete-promotion.md)
- [After a loss of writes, an `entry_version` condition matched another value](fixed/operations/entry-version-repeats-after-loss.md)
- [A cursor of feature level 3 passed a lossy promotion once another had followed](fixed/operations/cursor-passes-earlier-promotion.md)
- [`lossless true` lacked the organizations of an interrupted import](fixed/operations/lossless-promotion-lacks-import.md)
- [A failed promotion left neither cluster serving](fixed/operations/failed-promotion-fences-primary.md)
- [A deleted manifest of a standby lost writes or changes silently](fixed/operations/deleted-standby-manifest.md)
- [A replica that rejoined behind the fence failed a promotion](fixed/operations/late-member-fails-promotion.md)
- [A log whose member object was deleted saved writes after `lossless true`](fixed/operations/deleted-member-escapes-fence.md)
- [The fence sealed a deleted root as an empty log](fixed/operations/deleted-root-promotes-as-lossless.md)
- [A standby that 0.3.0 had detached was promoted beside its primary](fixed/operations/old-detachment-permits-promotion.md)
- [`promote` hung with both clusters down if the primary failed in part](fixed/operations/partial-outage-hangs-promotion.md)
- [A deleted interval object passed the check before the fence](fixed/operations/deleted-interval-passes-check.md)
- [No flag finished a promotion whose fence met a damaged slot](fixed/operations/damaged-slot-blocks-promotion.md)
- [An empty first page of a listing hid paused imports](fixed/operations/empty-page-hides-paused-imports.md)
- [No alert fired while all replicas were down](fixed/operations/no-alert-for-outage.md)
- [No alert fired while an invoice job failed](fixed/operations/no-alert-for-failing-job.md)
- [A deleted due marker of the standby stopped a job after `lossless true`](fixed/operations/deleted-due-marker-stops-job.md)
- [`lossless true` with an organization that was damaged in the standby](fixed/operations/damaged-standby-promotes-as-lossless.md)
- [A replaced primary ran beside its successor](fixed/operations/replaced-primary-starts-again.md)
- [`get` and `export` read a replaced primary without an error](fixed/operations/replaced-primary-serves-reads.md)
- [An export of a standby changed the sum of credit](fixed/operations/export-of-standby-is-no-cut.md)
- [A standby expired history before it knew the primary's retention](fixed/operations/standby-expires-with-default-retention.md)
- [An import sealed a healthy replica with several engines](fixed/operations/import-seals-secondary-log.md)
- [After a promotion, an `OwnershipListener` learned of no lost key](fixed/operations/stopped-replica-reports-no-lost-key.md)
- [One rejected request before a restore made it repeat invoice numbers](fixed/operations/rejection-before-restore-repeats-numbers.md)
- [A planned move made every organization skip invoice numbers](fixed/operations/move-skips-numbers-of-all.md)
- [`init` created a cluster over existing data](fixed/operations/init-over-existing-data.md)
- [The procedure for a lost head lost transfers](fixed/operations/lost-head-procedure-loses-transfers.md)
- [A collection was aborted after 20 s](fixed/operations/collection-aborted-early.md)
- [`fsck --collect` caused a false `corrupt_state`](fixed/operations/collection-during-checkpoint.md)
- [A reused event id was never listed](fixed/operations/collision-not-listed.md)
- [A `$` in an environment variable changed a token](fixed/operations/environment-interpolation.md)
- [An export could not tell a rollback from a stop](fixed/operations/export-after-rollback-keeps-expired-ids.md)
- [`export --resume` could not read its checkpoint](fixed/operations/export-checkpoint-token-limit.md)
- [`export` and `fsck` did not stop while every stored head failed](fixed/operations/export-continues-without-progress.md)
- [An export on a slow link reported healthy organizations as unreadable](fixed/operations/export-fails-on-slow-link.md)
- [`export --resume` mixed two clusters](fixed/operations/export-resumes-in-another-cluster.md)
- [A second export truncated a finished one](fixed/operations/export-truncates-finished-file.md)
- [Failing PUTs of one head stopped the whole import](fixed/operations/failing-put-stops-import.md)
- [A job that format 1 had cancelled ran twice on one date](fixed/operations/format1-cancelled-job-runs-again.md)
- [The upgrade from format 1 hid entries of an application](fixed/operations/format1-entries-hidden.md)
- [An erasure of format 1 kept its answers](fixed/operations/format1-erasure.md)
- [The import of a format 1 export serves an erased answer](fixed/operations/format1-export-restores-erased-answer.md)
- [The retry of a job that format 1 had saved got 400](fixed/operations/format1-job-retry-refused.md)
- [fsck reported a neighboring cluster as corrupt](fixed/operations/fsck-neighbor-prefix.md)
- [An import continued although all of its puts failed](fixed/operations/import-continues-without-progress.md)
- [An import counted a read error as a bad line](fixed/operations/import-counts-read-error-as-bad-line.md)
- [A corrected id counted as already imported](fixed/operations/import-hash-equates-ids.md)
- [An import that created nothing marked the cluster as restored](fixed/operations/import-marks-cluster-restored.md)
- [A fragment of an organization was imported](fixed/operations/import-of-fragment.md)
- [An import of small entries exhausted the heap](fixed/operations/import-of-small-entries.md)
- [An import opened thousands of connections](fixed/operations/import-opens-many-connections.md)
- [A key with 8,000 rejections could not be imported](fixed/operations/import-over-many-rejections.md)
- [An import replaced a key whose head was deleted](fixed/operations/import-replaces-deleted-head.md)
- [An import replaced a key that had been emptied or erased](fixed/operations/import-replaces-emptied-key.md)
- [An import sealed a healthy replica](fixed/operations/import-seals-idle-log.md)
- [An import timed out while it stored pages](fixed/operations/import-times-out-while-writing.md)
- [Erased answers stayed in keys that an earlier release had imported](fixed/operations/imported-format1-erasure.md)
- [A new event under an imported id was dropped as a duplicate](fixed/operations/imported-id-hides-new-event.md)
- [The retry of an imported id returned a value that no command had produced](fixed/operations/imported-id-returns-value.md)
- [An imported job ran before its `next_run_at`](fixed/operations/imported-job-runs-early.md)
- [`resume --except` and `quarantine add` accepted names without an effect](fixed/operations/ineffective-arguments-unreported.md)
- [A large, busy key could not be exported](fixed/operations/large-busy-key-export.md)
- [A line that was added to an export was imported](fixed/operations/line-added-to-export.md)
- [Listings omit an organization whose head is deleted](fixed/operations/listing-omits-lost-head.md)
- [An export of a running fleet lost and doubled transfers](fixed/operations/live-export-splits-transfers.md)
- [The search for lost heads did not end while organizations were created](fixed/operations/lost-head-search-chases-new-keys.md)
- [A 0ae465f gateway answers `"paused": false` to the erasure of a restored key](fixed/operations/old-gateway-erasure-pause.md)
- [One failing object stopped `export`, `fsck` and `resume`](fixed/operations/one-object-stops-tools.md)
- [Commands exited with 0 on a full disk](fixed/operations/output-error-ignored.md)
- [Paused keys left both gauges](fixed/operations/pause-marker-lost.md)
- [`paused_imported_keys` was stale after a large resume](fixed/operations/paused-gauge-is-stale.md)
- [A paused import stored erased content again](fixed/operations/paused-import-stores-erased-pages.md)
- [A repeated import with `enqueue` was a conflict](fixed/operations/repeated-import-with-enqueue.md)
- [A repeated restore of rejections was a conflict](fixed/operations/repeated-restore-of-rejections.md)
- [`resume --only-messages` released the wrong transfers](fixed/operations/only-messages-ignores-pauses.md)
- [An export of a full organization could not be restored](fixed/operations/restore-above-size-limit.md)
- [A restore between a run's old and new time billed the old price](fixed/operations/restore-bills-moved-run-at-old-price.md)
- [The restore procedure billed an old run of an `event` job twice](fixed/operations/restore-bills-old-event-run.md)
- [After the restore of an export, the erasure of a sender could not be repeated](fixed/operations/restore-cannot-repeat-erasure-of-sender.md)
- [The restore of an export refunded or dropped completed transfers](fixed/operations/restore-changes-outcome-of-transfers.md)
- [The restore procedure erased saved events](fixed/operations/restore-erases-later-writes.md)
- [Four faults for which the data lacks the information](fixed/operations/restore-limits.md)
- [The restore procedure charged invoices that the operator had stopped](fixed/operations/restore-omits-holds.md)
- [The restore procedure omitted imports, webhook runs and second collections](fixed/operations/restore-omits-imports.md)
- [The restore procedure undid writes and charged twice](fixed/operations/restore-procedure-order.md)
- [A restore charged an edited run twice](fixed/operations/restore-repeats-edited-run.md)
- [The restore procedure charged usage twice, and stored erased entries](fixed/operations/restore-replay-order.md)
- [A restore made expired ids match again](fixed/operations/restore-revives-expired-ids.md)
- [A restored organization ran a job before `resume`](fixed/operations/restore-runs-job-before-resume.md)
- [A running replica accepted `paid` without an amount just after a restore](fixed/operations/restore-unknown-to-running-replica.md)
- [A key above the highest imported version could not be restored](fixed/operations/restore-version-limit.md)
- [A restore split the ids of one timestamp](fixed/operations/restored-ids-split-across-runs.md)
- [A restore shortened the 24 hours of a late event](fixed/operations/restored-late-id.md)
- [Restored outboxes shared one queue](fixed/operations/restored-outboxes-share-queue.md)
- [`resume --url --except DAMAGED` resumed nothing](fixed/operations/resume-except-damaged.md)
- [`resume` ignored a misspelled `--except`](fixed/operations/resume-except-typo.md)
- [`resume` changed another cluster](fixed/operations/resume-other-cluster.md)
- [`resume --url ORG...` stopped at the first unreadable organization](fixed/operations/resume-stops-at-named-org.md)
- [An upgrade after a rollback made expired ids match again](fixed/operations/second-upgrade-revives-ids.md)
- [An export to a slow disk ran out of heap](fixed/operations/slow-output-exhausts-export-heap.md)
- [A stuck explain claimed version 0](fixed/operations/stuck-explain-version-zero.md)
- [Imported keys without a marker were forgotten](fixed/operations/unmarked-imports.md)
- [The upgrade stopped a running replica of format 1](fixed/operations/upgrade-beside-running-replica.md)
- [A usage error printed a secret](fixed/operations/usage-error-prints-secret.md)
- [The warm-up omitted its failover when the CPU was contended](fixed/operations/warm-up-gives-up-under-load.md)

## Fixed: ownership

- [A holder on a starved machine kept its keys for over 10 s](fixed/ownership/starved-holder-hands-off-slowly.md)
- [A key with an unstarted reserved round waited for the recoverer](fixed/ownership/reserved-round-waits-for-recoverer.md)
- [A key waited without a bound for a successor with a full heap](fixed/ownership/full-successor-drops-reserved-round.md)
- [One saturated joiner kept the others empty](fixed/ownership/slow-joiner-paces-all-relief.md)
- [A dominant key lost its pin in a deploy](fixed/ownership/pin-expires-in-deploy.md)
- [A joiner that was short of CPU never shed keys or requests](fixed/ownership/starved-joiner-never-sheds.md)
- [The only replica stayed unready after it had shed weight](fixed/ownership/last-replica-stays-unready.md)
- [A replica stayed unready for minutes in an idle fleet](fixed/ownership/idle-replica-stays-unready.md)
- [A holder did not recognize its own restored head](fixed/ownership/restored-checkpoint-looks-foreign.md)
- [An abandoned head put that landed late left its key without an owner](fixed/ownership/abandoned-head-put-leaves-no-owner.md)
- [Carried writes of failing keys left a healthy key without an owner](fixed/ownership/carried-writes-block-takeovers.md)
- [Failing head puts of four keys blocked every large takeover](fixed/ownership/failing-head-puts-block-takeovers.md)
- [Writes behind failing head puts block other keys' large writes (open)](fixed/ownership/failing-head-puts-fill-backlog.md)
- [Failing head puts of small keys blocked every new organization](fixed/ownership/failing-head-puts-keep-slots.md)
- [A false suspicion prefetched every key](fixed/ownership/false-suspicion-prefetches-all.md)
- [A key stayed unavailable if its head was deleted during a takeover and then restored](fixed/ownership/head-deleted-during-takeover.md)
- [A head grew with each takeover until no replica could read it](fixed/ownership/head-grows-with-each-takeover.md)
- [`explain` reported `imported` for a key that was never imported](fixed/ownership/imported-cause-without-import.md)
- [Cold keys queued only to be refused for lack of memory](fixed/ownership/late-refusal-of-cold-keys.md)
- [Sealed logs and engines' mailboxes took memory before any reservation](fixed/ownership/memory-counted-after-allocation.md)
- [`migrate` ended the scan for creation markers too early](fixed/ownership/migrate-ends-marker-scan-early.md)
- [After the loss of a zone, some keys waited 3 s for a repeated offer](fixed/ownership/offer-ahead-of-view.md)
- [A promotion lowered the round of a key that was imported with a fast clock](fixed/ownership/promotion-lowers-round.md)
- [A recovery's batch left no memory for its own offers](fixed/ownership/recovery-batch-displaces-offers.md)
- [The records of sealed logs were on the heap without a reservation](fixed/ownership/recovery-records-not-counted.md)
- [A survivor exited when it refused a recovery](fixed/ownership/refused-recovery-stops-replica.md)
- [The replay of many small changes stalled every successor](fixed/ownership/replay-stalls-successors.md)
- [Running takeovers of idle keys used the memory that is kept for requested keys](fixed/ownership/running-takeovers-exceed-idle-limit.md)
- [A process under the name of a busy replica did not start](fixed/ownership/seal-loses-to-busy-predecessor.md)
- [A backlog that had left a link got writes refused](fixed/ownership/stale-backlog-refuses-loaded-keys.md)
- [Requests that waited for a failing run got new organizations refused](fixed/ownership/stalled-calls-refuse-cold-keys.md)
- [One stalled key got all other cold keys refused](fixed/ownership/stalled-key-blocks-cold-keys.md)
- [Damaged keys let one due timer fire every 3 s](fixed/ownership/stalled-offers-delay-due-timers.md)
- [A survivor near the key limit ran no jobs, and then exhausted its heap](fixed/ownership/survivor-exceeds-budget.md)
- [A takeover waited for memory that it held itself](fixed/ownership/takeover-waits-for-own-memory.md)
- [A burst of cold keys delayed loaded keys](fixed/ownership/takeovers-delay-loaded-keys.md)
- [A survivor took over more keys than its heap fits](fixed/ownership/takeovers-ignore-heap.md)
- [A damaged leaf of the due index stopped its partition's jobs silently](fixed/ownership/damaged-index-leaf-stops-jobs.md)
- [The damaged root of a dead replica stopped the jobs of intact idle keys](fixed/ownership/damaged-root-stops-idle-jobs.md)
- [A due marker was deleted before any log listed its key](fixed/ownership/due-marker-deleted-before-acquire.md)
- [A damaged partition of the due index stopped its jobs](fixed/ownership/damaged-due-index.md)
- [In a quick deploy, a write could wait over a second at its key's target](fixed/ownership/write-waits-at-target.md)
- [After an early end, a holder listed its round twice, and its erasures stalled](fixed/ownership/early-end-lists-round-twice.md)
- [The first request id of an idle key did not expire after a crash](fixed/ownership/first-id-of-idle-key-stays.md)

## Fixed: state

- [A read of a key's records returned an empty page](fixed/state/read-returns-empty-page.md)
- [The sweeps missed a promoted standby's inbox, and some unsaved large records](fixed/state/sweep-misses-inbox-and-unsaved-record.md)
- [A sweep deleted a file that the manifest's copy still referenced](fixed/state/sweep-precedes-manifest-copy.md)
- [A change record of over 1 MB whose puts failed stopped all erasures (A28)](fixed/state/failing-large-record-stops-closed-time.md)
- [Each step of an ingest read large sections again](fixed/state/ingest-rereads-large-sections.md)
- [A delayed put of a sealed log's object blocked all later erasures](fixed/state/delayed-sealed-object-blocks-erasures.md)
- [An erasure by a timer kept that timer's input](fixed/state/erasing-timer-keeps-input.md)
- [The inputs in two kinds of records outlasted an erasure](fixed/state/record-inputs-outlast-erasure.md)
- [A scan of the retained changes omitted those before a gap](fixed/state/scan-omits-records-before-gap.md)
- [Readers of large changes refused each other](fixed/state/readers-of-large-changes-refuse-each-other.md)
- [The feed accepted the cursor of another cluster, and a change export refused that of a predecessor](fixed/state/feed-accepts-foreign-cursor.md)
- [After an incomplete promotion the history had versions twice, and a read never ended](fixed/state/incomplete-promotion-corrupts-history.md)
- [Checkpoints made a scan pin the deleted leaves again](fixed/state/checkpoints-repin-deleted-leaves.md)
- [A receiver with over 16 MiB of receipts could not be erased](fixed/state/receipts-block-erasure.md)
- [An erased request's hash stayed in the bucket](fixed/state/erased-hash-stays-in-bucket.md)
- [A transaction with 1,000 conditions on values of 2 to 32 KiB got a saved 422](fixed/state/conditions-pin-leaves.md)
- [One damaged object blocked the erasures of other keys](fixed/state/damage-blocks-erasures.md)
- [Timed-out waits for memory stayed queued](fixed/state/expired-memory-waiters.md)
- [An expired answer outlived an erasure of format 1](fixed/state/expired-results-kept.md)
- [Keys whose checkpoints failed stopped the other keys](fixed/state/failing-checkpoints-stop-other-keys.md)
- [Loads of failing pages held the memory of other keys' reads](fixed/state/failing-pages-hold-memory.md)
- [One failing run blocked every new organization again](fixed/state/failing-run-keeps-slots.md)
- [A full key refused every growing write after scattered deletes](fixed/state/full-key-refuses-writes-after-deletes.md)
- [Merges of compressible change records exhausted the heap](fixed/state/history-merges-exhaust-heap.md)
- [A scan of the history outlasted its request](fixed/state/history-scan-outlasts-request.md)
- [Merges of request ids had no reservation](fixed/state/id-merges-without-reservation.md)
- [A duplicate's status or round was inexact](fixed/state/inexact-duplicate-answers.md)
- [Two keys' failing large records stopped all timers of their holder](fixed/state/large-records-stop-timers.md)
- [A large change record exceeded a small heap](fixed/state/large-record-exceeds-small-heap.md)
- [Reads and copies of large change records exhausted the heap](fixed/state/large-records-exhaust-heap.md)
- [A large restore reported success and restored nothing](fixed/state/large-restore-changes-nothing.md)
- [A long listing failed a past read as unanswered](fixed/state/long-listing-fails-past-read.md)
- [One timeout ended a read without takeover](fixed/state/one-timeout-ends-scan-read.md)
- [A past read ended early after a takeover had given records later times](fixed/state/past-read-ends-at-retimed-record.md)
- [A transaction within all limits got a saved `limit_exceeded`](fixed/state/point-reads-pin-leaves.md)
- [A promotion lacked a write that a delayed head put had saved](fixed/state/promotion-lacks-delayed-head-write.md)
- [A read of a key's history answered twice](fixed/state/read-answers-twice.md)
- [Continuous restarts starve the checkpoints of large organizations](fixed/state/restarts-starve-large-checkpoints.md)
- [The upgrade scan skipped a key whose read timed out](fixed/state/scan-skips-timed-out-key.md)
- [A replica with a short retention deleted the history of a live member with a long one](fixed/state/short-retention-deletes-history-of-member.md)
- [Small changes were counted by their encoded size](fixed/state/small-changes-exhaust-heap.md)
- [A store read never ended while a zonal bucket was down](fixed/state/store-read-restarts.md)
- [An id that a restore had undone counted as a collision](fixed/state/undone-id-counts-as-collision.md)

## Fixed: store

- [MinIO without a proxy was accepted on loopback, and as a zonal bucket](fixed/store/minio-on-loopback.md)
- [An erasure completed although another shard kept versions](fixed/store/versioning-in-another-shard.md)
- [A stalled shard got a connection for every attempt](fixed/store/stalled-shard-gets-connection-storm.md)
- [Deletions that could not succeed were retried forever](fixed/store/deletes-retried-forever.md)
- [A large put that had landed was repeated without bound](fixed/store/early-rejection-of-large-put.md)
- [A failed size probe counted as passed](fixed/store/failed-size-probe-passes.md)
- [One failing object blocked all takeovers](fixed/store/failing-object-holds-slots.md)
- [An interim response gave one invoice another's answer](fixed/store/interim-response-swaps-answers.md)
- [Failing requests for import markers were no `problem`](fixed/store/marker-faults-unreported.md)
- [Soft delete kept the content of a complete erasure](fixed/store/soft-delete-keeps-erased-content.md)
- [Health probes left objects on MinIO](fixed/store/probe-objects-on-minio.md)
- [The size probe rejected writes that fit the store](fixed/store/size-probe-rejects-fitting-write.md)
- [One slow store response blocked all reads of a page](fixed/store/slow-download-blocks-page.md)
- [An interim response gave a store request another's response](fixed/store/store-interim-response.md)
- [One truncated response counted as a damaged object](fixed/store/truncated-store-response.md)
- [A secondary engine's large put ran on the first engine's store thread](fixed/store/large-put-on-wrong-thread.md)
- [Sixteen unanswered TLS handshakes stalled the store requests for 10 s](fixed/store/unanswered-handshakes-block-connections.md)
- [Three TLS settings of 0.3.0 could not reach the store](fixed/store/tls-settings-of-earlier-client.md)

## Fixed: structure

- [The library did not start with the dependency versions of an application](fixed/structure/dependency-versions.md)
- [The library's jar broke an application's own Vert.x](fixed/structure/multi-release-entries-not-relocated.md)

## Fixed: testing

- [The simulated release 0.3.0 damaged the history that it read](fixed/testing/simulated-release-damages-history.md)
- [The simulator took a withdrawal for a replica that does not recover](fixed/testing/liveness-check-rejects-withdrawal.md)
- [Tests that failed when the host stalled](fixed/testing/tests-measure-the-host.md)
- [CI checked none of the newer models](fixed/testing/models-not-checked.md)
- [`bench` passed although every write failed](fixed/testing/bench-passes-with-failed-writes.md)
- [The documents contradicted each other](fixed/testing/documents-contradict.md)
- [An emulator that had run out of file descriptors refused all writes](fixed/testing/emulator-exhausts-descriptors.md)
- [One damaged byte made the emulator lose later puts](fixed/testing/emulator-spreads-damage.md)
- [Three searches for erased content did not decompress objects](fixed/testing/searches-skip-compressed-content.md)
- [A backlog of id merges was reported as a memory leak](fixed/testing/merge-backlog-reported-as-leak.md)
- [`simulate` turned off the logging of its JVM](fixed/testing/simulate-log-level.md)
- [The simulator injected a partition after its faults had ended](fixed/testing/simulated-latency-is-a-partition.md)
- [The audit of early ends failed a correct run](fixed/testing/early-end-audit-counts-batches.md)
- [The audit missed an offer between two engines](fixed/testing/audit-misses-offer-between-engines.md)
- [The check of the archive rejected a correct refusal](fixed/testing/check-rejects-undecidable-start.md)
- [The documents contradicted each other](fixed/testing/documents-contradict-each-other.md)
- [Checks that had been weakened](fixed/testing/weakened-checks.md)
- [The archive's first poll built protobuf descriptors during a failover](fixed/testing/archive-poll-builds-descriptors.md)

## Fixed: time

- [After one crash, a busy pair's transfers were credited at one in 30 s](fixed/time/busy-pair-stalls.md)
- [One failing refund stopped the transfers to its receiver after 1,023](fixed/time/failing-message-blocks-pair.md)
- [One stalled receiver delayed all other transfers by 30 s](fixed/time/stalled-receiver-delays-messages.md)
- [A refunded transfer created its receiver](fixed/time/refund-creates-receiver.md)
- [A pending message ignored the alias of its renamed command](fixed/time/message-ignores-alias.md)
- [One wrong clock rejected a valid message for good](fixed/time/wrong-clock-rejects-message.md)
- [Timers stopped on keys whose checkpoint was abandoned](fixed/time/abandoned-checkpoint-stops-timers.md)
- [A past read omitted, and a restore undid, a write that a head had saved](fixed/time/carried-record-loses-its-time.md)
- [A clock jump at the first upgraded start dropped live request ids](fixed/time/clock-jump-at-first-upgraded-start.md)
- [A clock jump expired request ids](fixed/time/clock-jump-expires-ids.md)
- [A clock jump made a key reject current events](fixed/time/clock-jump-raises-floor.md)
- [An edit kept the old price while the store's clock was ahead](fixed/time/edit-with-store-ahead.md)
- [An export's clock prolonged or disabled the delivery barrier](fixed/time/export-clock-changes-barrier.md)
- [The record of a write in a head could precede its event by hours](fixed/time/head-write-precedes-its-event.md)
- [Ids never expired on a store without a `Date` header](fixed/time/ids-without-date-header.md)
- [A job with large payloads refused its 33rd due definition](fixed/time/large-due-definitions.md)
- [A later part lowered `reject_events_before`](fixed/time/later-part-lowers-floor.md)
- [The repair of a floor let an event apply twice](fixed/time/lowered-floor-applies-twice.md)
- [A recoverer selected urgent keys by its uncorrected wall clock](fixed/time/offers-use-wall-clock.md)
- [The provisional time made expired ids match again](fixed/time/provisional-time-revives-ids.md)
- [A listing omitted events that were saved while a clock was far behind](fixed/time/record-precedes-its-event.md)
- [One organization's writes stopped the large jobs of others](fixed/time/requests-starve-large-timers.md)
- [Timers and outbox entries at their documented limits were rejected](fixed/time/scheduled-items-at-limits.md)
- [A slow store hid a wrong wall clock](fixed/time/slow-store-hides-wrong-clock.md)
- [After a stop, commands got the time of a store that was behind](fixed/time/store-behind-after-stop.md)
- [A replica's store reads used its uncorrected wall clock](fixed/time/store-read-uses-wall-clock.md)
- [Timers reserved more than the heap](fixed/time/timers-exceed-memory-budget.md)
- [Due keys that nobody could take over blocked a waiting log's other jobs](fixed/time/unavailable-due-keys-block-jobs.md)
- [A holder with a wrong clock collected nothing](fixed/time/webhook-timestamp-of-wrong-clock.md)
- [A starting replica trusted the wrong clock](fixed/time/wrong-clock-at-startup.md)
- [One holder's wrong clock had final effects](fixed/time/wrong-holder-clock.md)
- [The clock vote took a correction for a wrong step, and ran jobs early](fixed/time/hosts-outvote-corrected-store.md)
- [Hosts that were behind outvoted a corrected store](fixed/time/slow-hosts-outvote-corrected-store.md)
- [A peer without a steady time voted for a jump](fixed/time/unsteady-peer-votes-for-jump.md)
- [A wrong store clock stopped all jobs and invoices](fixed/time/wrong-store-clock-stops-jobs.md)
- [A skewed clock failed all store requests](fixed/time/skewed-clock-fails-signatures.md)
