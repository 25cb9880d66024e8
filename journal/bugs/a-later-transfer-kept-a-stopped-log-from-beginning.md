# The seconds of a log that was stopped before it began stayed `incomplete` for ever

Fixed. Hang.

**How it showed.** Once in the simulation, with seed 3225660, which no longer replays. A lost group was replaced, and its new log was stopped for a successor before it had begun.
A scenario that aims at that moment showed the same in 3 of 80 seeds, once it had surges before the absent member's return, and in none of 200 without them.

**Cause.** The entry that closes such a log also begins it, unless the group has destinations, which may have had its slots. That was judged by the present row. So a transfer that only the successor had made kept the stopped log from covering its cells.

**Fix.** A predecessor's row says whether the group had destinations when it ended. That is withdrawn if any are taken back from a node's view, since those may be older.
A group that had destinations before `replace-group` still gives up these seconds with the lost ones, and nothing was saved in them.

**Cost.** A predecessor's row has one more optional field.

**Test.** `TestALogThatIsStoppedBeforeItBeginsStillMakesItsFramesIfOnlyItsSuccessorHasDestinations` in internal/station; `TestARecalledDestinationMayHaveHadSlotsInAPredecessorsSeconds` in internal/coordinator/groups;
`TestThePromisesHoldWhenAReplacedGroupsNewLogIsStoppedBeforeItBegins` in internal/lab/sim.

**Since.** In [0.8.0](../three-or-five.md) no station gives a row back to the coordinators, and the tests of that are gone.
