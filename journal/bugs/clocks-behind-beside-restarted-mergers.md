# Clocks that are behind go unnoticed if the mergers have restarted

**Open.** Wrong answer, outside the [fault model](../../docs/replication.md#the-fault-model).

**How it showed.** An independent check restored two simulated scenarios that Raft had passed, and that [the port](../ported-tests.md) had dropped. A group saves for 40 s without the coordinators.
Then two members are cut off and the third is emptied, all other clocks step back by 15 or 30 s, and the mergers restart. Seconds that the cut-off members have sealed are sealed again. It was not tried on real processes.

**Cause.** Only a merger's seal [shows how far such a group got](a-new-log-began-by-clocks-that-were-behind.md), and mergers keep nothing on disk. If they go on running, the scenario passes.
Under Raft other stations were witnesses too, and seconds that two logs had used were made void afterwards.

**Fix.** None was tried. A station that kept running has seen its clock step back, and could say so. Once all have restarted, only masking the seconds when the members are heard again would help.

**Test.** `TestNoAnswerIsWrongWhenOnlyOtherStationsShowThatClocksAreBehind` and `TestNoAnswerIsWrongOnceALogThatClocksEndedTooEarlyIsHeard` in internal/lab/sim are expected to fail.
