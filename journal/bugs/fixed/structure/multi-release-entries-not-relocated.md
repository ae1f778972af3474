# The library's jar broke an application's own Vert.x

Found by a tester of the relocation, a model. A multi-release uber jar with both threw `NoClassDefFoundError` on Java 25.

**Cause.** The shade plugin relocates the content of the classes in `META-INF/versions/21`, but not their paths.

**Fix.** The jars exclude `META-INF/versions`.

**Cost.** None: they have no manifest, so those entries were unused.

**Test.** `LibraryJarIT.containsNoMultiReleaseEntries`.
