# While one coordinator is down, a stolen station can mislead the other two about whether they may go on

Open. Security.

**How it showed.** In an independent review, and then in tests. A witness that reports a later in-sync set than the others is believed, and so is one station's revision. Either keeps two coordinators that restart waiting for the third, until an operator runs `resume-coordinators`. A false set could also let them go on when one was behind and the other has an old disk. Only the revisions that nodes report then keep acknowledged changes from being lost.

**Cause.** Two majorities of the witnesses may share just one station, so the latest record must be believed on one station's word. Likewise one node may be the only one that has seen a revision.

**Fix.** None yet. Asking for a second word would lose acknowledged changes with no thief at all. What is left to try is to have the coordinators sign sets and revisions, so that a station can withhold one but not invent one.

**Cost.** None so far.

**Test.** `TestOneWitnessCannotSayWhichCoordinatorsWereInSync` and `TestOneStationsRevisionDoesNotHoldUpTwoCoordinators` in internal/coordinator are expected to fail.
