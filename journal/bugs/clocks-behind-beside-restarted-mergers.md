# Clocks that were behind went unnoticed if the mergers had restarted

Fixed. Wrong answer, outside the [fault model](../../docs/guarantees.md#the-fault-model).

**How it showed.** An independent check restored two simulated scenarios that Raft had passed, and that [the port](../ported-tests.md) had dropped. A group saves for 40 s without the coordinators.
Then two members are cut off and the third is emptied, all other clocks step back by 15 or 30 s, and the mergers restart. Seconds that the cut-off members had sealed were sealed again. A tester later showed it on real processes, where 15 s of answers lacked saved readings, and that each kind of disk below now prevents it.

**Cause.** Only a merger's memory [showed how far such a group got](a-new-log-began-by-clocks-that-were-behind.md).

**Fix.** Three kinds of disk now show a time that the clocks have reached. If that is ahead of them, and the evidence is not whole, the next epoch opens after it.

- Each station reports the newest note in its logs. Groups write notes just when they go on without the coordinators. The median counts, since fewer stations may be stolen. At first [a few could still stop other groups](a-few-stations-notes-stopped-other-groups.md).
- The store's last ceilings do, for a group that alone was cut off from the coordinators.
- Mergers keep their stamps in their folders.

Marks were not used in place of notes: a close copies a thief's mark to honest stations.

**Cost.** About 10 bytes in a station's heartbeat, once it has written a note. Such a group waits until the clocks have caught up, as the others do.

**Test.** `TestNoAnswerIsWrongWhenOnlyOtherStationsShowThatClocksAreBehind`, `TestNoAnswerIsWrongOnceALogThatClocksEndedTooEarlyIsHeard` and `TestNoAnswerIsWrongWhenOnlyDisksShowThatClocksAreBehind` in internal/lab/sim.
