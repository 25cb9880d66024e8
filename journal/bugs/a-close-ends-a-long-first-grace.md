# A close ends a long first grace

Found by the Kafka source's test of crashes, once groups replicated as pairs. With a first grace of 90 s, and all four stations killed for 3 s, 19,025 of 555,900 readings were never saved.

Epochs share no second. So when a group stops, the close settles every second up to the mark, however long its grace has still to run, and what is sent for those seconds afterwards is `late`.
Raft kept them open. No saved reading is lost, and no answer is wrong. A later grace survives a close, and the same test passes with one.

An independent test of later graces found that those suffer too. The next epoch begins after the mark, so the second of arrival jumps ahead by the first grace and 3 s, and each later grace is that much shorter.
With graces of 30 and 45 s, a stop of 2 s made 13 s of a feed that was 25 s late `late`. A last grace of over twice the first, plus the feed's delay, avoids it.

**Open.** No fix was tried. Keeping such a second open would let two epochs share it, which is the rule on which the protocol's safety rests. A later grace is that very feature, built outside the protocol.

Test: `TestALongFirstGraceLosesOnlyTheKafkaReadingsOfAStopOfTheStations` allows only the readings of the stop and the next 6 s to be missing.
`TestALongFirstGraceOutlastsAShortStop` and `TestALaterGraceBesideALongFirstOneOutlastsAShortStop` in internal/station are expected to fail.
So is `TestEveryKafkaReadingCountsOnceThroughCrashesWithinALongFirstGrace` in cmd/gridline, which allows none to be missing.
