# A change of the witnesses that could not end stopped all changes of queries

Fixed. Hang.

**How it showed.** In an independent review, in the simulation of the coordinators. Two stations of five were silent, and a third was drained. Most stations ran, yet no user's change was acknowledged from then on. With a coordinator down, no write would have been.

**Cause.** The leader began a change to four witnesses of which only two replied. A change could only go forward, so neither forgetting those two nor `resume-coordinators` ended it.

**Fix.** A change begins only if most of the new witnesses are alive. If they are lost in the middle of it, and are forgotten or an operator gives the order, it is taken back once all three coordinators have it.

**Cost.** A drained station stays a witness while too few others are alive.

**Test.** `TestADrainBesideSilentWitnessesStopsNoChanges` and `TestAChangeIsTakenBackIfTheNewWitnessesAreLost` in internal/coordinator/etcd/quorum.

**Since.** [0.8.0](../three-or-five.md) has no witnesses of the coordinators and no in-sync set, and their tests went with them. `TestANewLeaderGivesLeasesAndTakesQueriesWhileMostStationsAreAway` in internal/coordinator shows that changes need no station.
