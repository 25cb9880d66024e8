# A close ends a long first grace

Found by the Kafka source's test of crashes, once groups replicated as pairs. With a first grace of 90 s, and all four stations killed for 3 s, 19,025 of 555,900 readings were never saved.

Epochs share no second. So when a group stops, the close settles every second up to the mark, however long its grace has still to run, and what is sent for those seconds afterwards is `late`.
Raft kept them open. No saved reading is lost, and no answer is wrong. A later grace survives a close, and the same test passes with one.

Test: `TestEveryKafkaReadingCountsOnceThroughCrashesWithinALongFirstGrace`.
