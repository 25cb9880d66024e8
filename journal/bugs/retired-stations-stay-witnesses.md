# Once half of the city file's stations are retired, the loss of one coordinator stops all writes

Partly fixed. Hang.

**How it showed.** Two of a city's three stations were succeeded by spares, drained and forgotten. All nodes were healthy. When a coordinator died, no write succeeded until `resume-coordinators`.

**Cause.** The witnesses are the stations of the city file, for good. Leaving a coordinator out takes more than half of them, and a forgotten one never replies.

**Fix.** `forget` refuses a drained station if no more than half of the witnesses would be left, and says to keep it running on any machine. So a planned retirement no longer leads here unnoticed.
A station that is lost for good can still be forgotten, since its groups may need that. A city that loses half of its first stations in that way, or has already forgotten them, still has the bug, until stations are started in their names.

Not counting forgotten stations is unsafe: a majority of the rest need not include one that has the last record, and coordinators with an old disk would count other witnesses. Either could lose an acknowledged write.
Left to try is a real change of witnesses, in which a majority of the old ones stop granting before the new ones take over their record. It must agree on one new set, and hold against a stolen station that names itself. None was built.

**Cost.** More than half of the city file's station ids must be kept running for good.

**Test.** `TestADrainedStationIsNotForgottenIfTooFewWitnessesWouldBeLeft` in internal/coordinator.
`TestTwoCoordinatorsGoOnAfterMostOfTheFirstStationsAreRetired` in cmd/gridline is expected to fail.
