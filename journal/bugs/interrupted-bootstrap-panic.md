# A coordinator panicked when a station joined after a bootstrap had been cut short

Fixed. Crash.

**How it showed.** Seed 2210048 of the simulation's test of history.

**Cause.** The store then had groups but no city, and admitting a station looked at the city.

**Fix.** Admission checks that the cluster has been created.

**Cost.** None.

**Test.** `TestAStationMayJoinAfterAnInterruptedBootstrap` in internal/coordinator.
