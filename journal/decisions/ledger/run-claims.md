# Stored run claims

**Problem.** A caller's invoice `JOB-TIME` replaces a run. Each run searched for that invoice by its period, its id and 20 former schedules.
An edit to a schedule without corresponding runs resets the periods, so `0 9`, `0 8`, `0 10,15`, `0 8` and `0 7` on the first of the month lost the invoice and charged that month twice, without any fault.
Earlier bugs had the same cause, and each had added one more search.

**Decision.** The id is resolved once (`RunResolver`), and the result is stored as a `RunClaim` under the run's scheduled time. An edit moves the claims (`ClaimEdit`), and a run does one lookup. Period ids, and so webhook ids, are unchanged.

| Option | Verdict |
| --- | --- |
| An edit back restores the period mapping | [Tried earlier](../../bugs/fixed/ledger/undone-schedule-loses-periods.md): breaks a restore |
| Key a claim by its period | Periods are not unique among pending runs, since a reset can repeat one. Scheduled times are |
| A claim without a run keeps only its last time | `0 5`, `0 9`, `0 3,15`, `0 5` leaves it at 09:00, which the old search handled |
| Move claims by the job's own mapping | A reset makes the period of one run the time of another |
| A list in the job's entry | Each run and invoice rewrites all claims, and a restore can create thousands |
| **One entry for each claim, with its last 20 positions** | Chosen |

The rejected options were decided by these arguments, and not built.

**Below feature level 3** a holder of 0.2.0 may edit the job, so nothing is stored: `ClaimDerivation` computes the claims from the invoices at each use. The same derivation resolves each job once at level 3, which also covers invoices that precede their job.
Its cost grows with the invoices of pending runs. My first version searched the former schedules for each of them, and a property test that catches up many recreated invoices had not ended after 4 minutes. Now only invoices whose period has no run are searched.

**Wrong guess.** The design expected to delete 250 lines. The packages for jobs and invoices grew by about 650. `former_schedules` and `run_moves` must stay, since the manual lets a new invoice name a former time, and the derivation is needed until every job has been used at level 3.

**Found by the tests.** The model test found, at seed 287, that the time of a claimed due run was accepted again, since the new schedule gave that time another period. An existing test found that a recreated invoice must also find a due run through a former schedule.

**Compared with 0.2.0.** A differential test ran 14 random steps on one state with the real classes of both releases, and counted the seeds in which 0.2.0 and level 3 agree, but derived claims do not.
Edits that keep the number of runs a day gave none. With other edits, of 1,000 seeds each for mixed holders, level 2 and an upgrade:

| Change, cumulative | Seeds |
| --- | --- |
| None | 6, 20, 5. Mostly a run was not billed |
| Schedules older than the invoice match only at the same time | 3, 12, 3. Dropping those schedules instead billed runs twice after an edit back |
| A corresponding time names no due run of another schedule; an edit reserves a period only for an invoice without a period id; a claim that starts without a run gets its former positions, also at level 3 | 1, 4, 1 |
| The earliest matching run is taken | 1, 3, 1 |

Three of the five refuse a caller's second invoice for a day with 409. One omits a run and one bills an additional run, each after at least four edits of which two change the number of runs a day. The stored job does not say when an invoice was created, so the derivation cannot be exact.

**Uncertain claims.** So the derivation no longer guesses. A position that the invoice has had in only some of the histories that fit the stored job is *uncertain*: one in a schedule that may precede the invoice,
or in one that only `schedule_history` or `run_moves` names. Certain positions are assigned first. A run that a claim gets only through an uncertain one fails with `confirmation_required`, until the operator creates `JOB-PERIOD_`.

The test now counts the seeds in which 0.2.0 and level 3 issue the same invoices, and derived claims silently give another number of them. The first row has the earlier comparison, by number alone.

| Change, cumulative | Seeds for each mode | Mixed, level 2, upgrade |
| --- | --- | --- |
| None | 8,000 | 2, 6, 26 |
| Claims that are stored at level 3 get their former positions even if their period has a run; positions before the invoice are uncertain | 4,000 | 1, 0, 5 |
| The current and one-time schedules count as the invoice's possible origin | 6,000 | 0, 1, 1 |
| Positions from `schedule_history`; at level 3, an invoice that names a former time gets its former positions | 12,000 | 0, 1, 2 |
| Positions from `run_moves`, and from the later schedules of the history | 12,000 | 0, 0, 0 |

Most additional runs had one cause: the search of former schedules was skipped, for speed, also when its result was stored. My first guess, that they were ambiguous, was wrong.
Deriving positions for past periods too made the job's own last invoice an uncertain claim, which both property tests found.

The price is a failed run in 6%, 13% and 5% of these seeds, in which every fourth edit changes the number of runs a day. With edits that keep that number, none of 3,000 seeds had one.
Many of those runs were double charges in 0.2.0, such as after `10 UTC; invoice; 10,15 UTC; 8 UTC`. Where two runs of a day fit an invoice, 0.2.0 and the derivation can still choose different ones, with the same number of invoices.

**Test.** `RunClaimPropertyTest` (300 seeds of 40 steps at each of three upgrade times), `RunClaimTest`, `JobUndoTest`
