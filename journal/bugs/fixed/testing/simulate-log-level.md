# `simulate` turned off the logging of its JVM

- **Found by** a developer, a model.
- **Symptom.** If `SimulateCommandTest` was the first test of a JVM to log, later tests that read log lines could see none.
- **Cause.** `SimulateCommand` set the system property of the default log level.
- **Fix.** Since 189c50c, `Main.main` sets it, which only the command's own process runs. That commit had no test.
- **Cost.** None.
- **Test.** `SimulateCommandTest.leavesLogLevelOfCallingJvmUnchanged`.
