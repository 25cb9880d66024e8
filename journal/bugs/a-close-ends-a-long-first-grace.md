# A close ends a long first grace

Found by the Kafka source's test of crashes, once groups replicated as pairs. With a first grace of 90 s, and all four stations killed for 3 s, 19,025 of 555,900 readings were never saved.

Epochs share no second. So when a group stops, the close settles every second up to the mark, however long its grace has still to run, and what is sent for those seconds afterwards is `late`.
Raft kept them open. No saved reading is lost, and no answer is wrong. A later grace survives a close, and the same test passes with one.

**Now a limit.** Keeping such a second open would let two epochs share it, which is the rule on which the protocol's safety rests. A later grace is that very feature, built outside the protocol.

Test: `TestALongFirstGraceLosesOnlyTheKafkaReadingsOfAStopOfTheStations` allows only the readings of the stop and the next 6 s to be missing.
