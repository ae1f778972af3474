# The library did not start with the dependency versions of an application

Found by the library tester, a model. Spring Boot 3.5's versions, protobuf 3.25 and protobuf 4.33 each failed the start.

**Cause.** Vert.x 5 needs Netty 4.2, and generated protobuf code needs a runtime at least as new as its compiler.

**Fix.** The installed jars of core, client and ledger have Netty, Vert.x and protobuf relocated under `io.orgledger.shaded`. They cannot replace the
plain jars within the build, since the server passes Vert.x types to the core. The modules that do so are no longer installed.

**Cost.** The core jar has 13 MB. An application cannot pass the ledger's messages to its own protobuf runtime, and a fix in Netty needs a new build.

**Test.** `LibraryJarIT`, in the phase `integration-test`.
