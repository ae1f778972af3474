# The search for lost heads did not end while organizations were created

**Found by** a tester of the listings' search for deleted heads, a model. With 8 replicas and 500 new organizations a second, `orgs` and `export` still ran after 90 s.

**Cause.** After each log, the search read the head of every key that was newer than its listing, one at a time. So each later log had more such keys.

**Fix.** It reads all logs first, and then those heads, 32 at a time. Listing the heads last would need no such reads, but the names of all held keys in memory.

**Test.** `LostHeadSearchScenarioTest`.
