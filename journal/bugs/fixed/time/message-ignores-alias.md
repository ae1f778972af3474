# A pending message ignored the alias of its renamed command

- **Found by** a tester, a model, who renamed a command while a paused key had a message of it.
- **Symptom.** The message stayed pending with `unsupported_command`.
- **Cause.** `MessageTransitions` compared only the name, also for the quarantine.
- **Fix.** It matches a name first and then an alias, as `OperationTable` does. A quarantine under any name of the command applies.
- **Test.** `MessageBacklogScenarioTest.deliversMessageOfRenamedCommand`.
