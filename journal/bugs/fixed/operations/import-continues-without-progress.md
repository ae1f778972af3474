# An import continued although all of its puts failed

Found by the erasure tester, a model. A regression of [the write probe](failing-put-stops-import.md).

**Symptom.** nginx in front of the store lost its body directory, and answered 500 to large puts. With `--timeout 4s --concurrency 8`, an import of 160 organizations
ran for 81 to 90 s and reported over 150 as unreadable. With the defaults, 100,000 would take 6.5 hours.

**Cause.** The one-byte probe succeeded, so each timeout counted as limited to its key, and nothing bounded their number.

**Fix.** `ConsecutiveTimeoutCounter` stops the import at the tenth timeout with no imported organization between them in the file. Timeouts of reads count too; damage does not, since it costs no time.
The tester's script now ends after 10 s. These options were rejected on paper:

| Option | Why not |
| --- | --- |
| Stop after one `--timeout` without a created organization | With `--concurrency 1`, one failing organization would stop the others again |
| Only a created organization resets the count | A rerun creates none of the earlier ones, so scattered failures would keep it from the rest of the file |
| Count in the order of completion | With 256 in flight, scattered failures all time out together |
| A probe as large as the failing put | It covers only failures that depend on the size |

**Cost.** Such a store costs up to 10 timeouts at `--concurrency 1`, and one or two by default. Ten adjacent failing organizations can stop each run until they are repaired or left out of the file.
If small organizations between the failing ones are imported, by this run or an earlier one, the import continues, and each failing one costs a timeout.

**Test.** `ImportPassTest`; `stopsAfterTenConsecutiveTimeouts` failed without the fix.
