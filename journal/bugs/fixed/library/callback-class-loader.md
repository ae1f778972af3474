# Callback threads lacked the class loader of the application

Found by the library tester, a model. Handlers, codecs and callbacks in a child class loader got `ClassNotFoundException`.

**Cause.** Fork-join threads have the system class loader as their context class loader.

**Fix.** A pool gives its threads the context class loader of the thread that created it.

**Cost.** None.

**Test.** `CallbackFailureTest`.
