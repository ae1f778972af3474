# The collection of a large zonal backlog never ended (Z2)

**Found by** the zonal tester, a model.

**How it showed.** After one slow bucket and a deploy, 2,207 reservations remained, and no erasure completed again.

**Cause.** All tombstones had to be stored within one timeout of 60 s, and each attempt started at the first slot. The bound of the writer's backlog (Z1) has removed that trigger, but not the backlogs of 0.3.0.

**Fix.** Four reservations at a time get their tombstones, and are then deleted. Each timeout covers one page of a listing, or 256 slots.

**Test.** `ZonalScenarioTest.collectsReservationsWhoseTombstonesTakeLongerThanOneTimeout`.
