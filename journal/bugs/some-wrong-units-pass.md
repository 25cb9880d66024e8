# An import believes some wrong units

Fixed in part. **Open** for units that differ by little, and vehicles that seldom report.

**Found by** a review of the documents, and an independent test of the fixes to imports.

**How it showed.** Knots that are stated as mph are stored 13% too low. Any unit was believed of vehicles that report every two minutes. Speeds 3.6 times too low passed with a row every 5 seconds and a new position every 10.

**Cause.** [The check](import-believed-a-wrong-unit.md) needs a factor of 1.4. It took only steps of up to a minute, since bends and stops make longer ones look slow, and counted steps to a repeated position against the evidence.

**Fix.** A moving vehicle's step lasts until its position changes. Steps of up to two minutes count, if they are off by a factor of 3. The short steps are still judged by themselves too: an independent test found that the long ones outvoted them, so that km/h passed for mph.

**What is left.** Noise in the positions lengthens a way by more than a knot differs from a mile an hour, and bends and stops shorten a long step by more than a mile differs from a kilometre. So closer limits would refuse good files. Matching the positions to roads would give true distances, and has not been built.

**Tried.** A factor of 1.1. That refused the knots, and also true speeds on streets with corners. Even 1.4 refuses some true files of buses that stop often and report once a minute, which then need `--trust-speeds`.

**Why no check can settle it.** The import guesses no unit: a flag or the column's name has to state it. Take a file in knots of a vehicle on a straight road, and one in mph of a vehicle that slows just as it reports, or whose speedometer reads 13% low.
They have the same bytes, and the second has to be imported. So only the user's statement is wrong, and the check is a courtesy.

**An independent review** accepts that for knots and mph. Any two units that are closer than bends, stops and noise give such a pair of files.
It does not accept it for the rest. A vehicle that covers more ground than its speeds allow points to a wrong unit however seldom it reports, so the limits of two minutes and a factor of 3 are our choice.
And the refusal of true speeds comes from judging only the steps that move at both ends, much as it did [in the bridge](a-true-feed-was-refused-for-its-unit.md). So the bug stays open.

**Test.** `TestTrueSpeedsOnStreetsWithCornersAreNotRefused`, `TestAWrongUnitShowsEvenIfVehiclesReportSeldom`, `TestVehiclesThatReportSeldomDoNotHideTheWrongUnitOfOthers` and `TestAWrongUnitShowsEvenIfPositionsRepeat` in internal/importer. `TestKnotsAreNotTakenForMilesAnHour` and `TestTrueSpeedsOfBusesThatStopBetweenReportsAreNotRefused` are expected to fail.
