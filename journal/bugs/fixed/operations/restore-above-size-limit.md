# An export of a full organization could not be restored

Found by the tools tester, a model.

**Symptom.** A job failed on an organization at 256 MiB. `export` succeeded, and `import` refused the file.

**Cause.** A key stores the error of a failed attempt even beyond its limit. The import enforced that limit, and also counted the
pause flag that it adds itself.

**Fix.** What the `restore` methods of `ImportTransaction` add is not counted. A margin would not do, since each timer can add an
error. Migrations keep the limit.

**Cost.** `ImportTransaction` has one more method.

**Test.** `ExportRoundTripTest.restoresKeyThatFailedTimerTookAboveSizeLimit`
