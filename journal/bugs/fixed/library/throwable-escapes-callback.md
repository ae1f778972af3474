# An unusual throwable stopped replicas or dropped results

Found by the library tester, a model. An exception whose `getMessage` throws stopped 4 of 4 replicas. An undeclared checked exception in a codec left
other futures incomplete, and one in a listener ended all notifications.

**Cause.** Catch clauses listed types, and the code that described an error called its methods outside any `try`. So does `CompletableFuture`, when it
wraps an error for a dependent stage.

**Fix.** Every call of application code catches `Throwable`. `Throwables.toPrintable` replaces an error that cannot be printed, and a rejection is
copied, since a subclass can override its methods. Outbox handlers, visitors and import functions no longer pass errors through dependent stages.

**Cost.** A failed callback formats its stack once more.

**Test.** `CallbackFailureTest`.
