# The simulator took a withdrawal for a replica that does not recover

**Found by** a developer, a model, in two random seeds, which failed with `still not ready after PT5S`.

**Cause.** In the seed that was traced, one of the last faults delayed a replica of a fleet of eight, which then withdrew for the documented 20 s. The check required readiness 15 s after the last fault.

**Fix.** Within those 15 s a replica must be ready or withdrawn, which serves. Its withdrawal must end within 25 s.

**Test.** The random seeds.
