# An import believes some wrong units

Ended in 0.10.0, in part by fixes and in part by a proof. What follows first is the state of 0.9.0.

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

**The end.** The import and the bridge share [one check](../speed-units.md), which judges each vehicle. It answers the review's two points. Steps that end in a stop count, and the allowance grows with a step's length, so buses that stop between reports pass.
Speeds that are too low show in steps of up to 15 minutes.

**Proof, for the rest.** Two readings bound a vehicle's way from below only. Between them it may have stopped, turned or driven faster, and the more so the longer the step. So for every allowance, some true file lies beyond it, and some false one within it has the bytes of a true one.
No check can refuse all false units and take all true files. The unit is the user's statement, and the manual gives the allowances and says that anything within them is taken as stated.

**Test.** `TestAUnitThatIsOffByLessThanBendsAndStopsExplainIsTakenAsStated`, which replaces `TestKnotsAreNotTakenForMilesAnHour`, `TestTrueSpeedsOfBusesThatStopBetweenReportsAreNotRefused`, and those beside them in contradictions_test.go in internal/importer.
