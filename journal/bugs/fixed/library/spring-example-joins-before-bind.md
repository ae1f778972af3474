# The Spring example joined before it had its web port

Found by the library tester, a model. With a fixed name and an occupied port, a second instance stopped the healthy one and then exited.

**Cause.** Spring Boot binds the port in its last phase, after the replica has started.

**Fix.** Tomcat's connector binds at its initialization.

**Cost.** Connections wait in the port's backlog while the replica starts.

**Test.** `WalletApplicationTest`.
