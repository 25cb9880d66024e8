# A close ends a long first grace

Fixed, [but for closes that do not resume](a-close-without-resumption-ends-a-grace.md). Lost readings, which had not been confirmed.

**Found by** the Kafka source's test of crashes, once groups replicated as pairs, and by an independent test of later graces.

**How it showed.** With a first grace of 90 s, and all four stations killed for 3 s, 19,025 of 555,900 readings were never saved. They were `unknown` for the rest of their grace, and then `late`.
With graces of 30 and 45 s, a stop of 2 s made 13 s of a feed that was 25 s late `late`. Raft had kept such seconds open.

**Cause.** A close settled every second up to the mark, however long its grace had still to run. The next epoch begins after the mark, so the second of arrival also jumped ahead by the first grace.

**Fix.** The close seals only the seconds that may have been sealed, and then [resumes the epoch](../../docs/replication.md#recovery) with the two stations that have synced its log.
Routers and mergers see what they see after any hand-over: an ended epoch whose writer finishes its seconds. It also takes the seconds between its mark and the next epoch, which were empty before.

Seals are not synced, so the disks do not show the newest. But a writer logs that it has attended a second, at most about 2 s before the seal, and seals only once that is durable. That bound needs no clock.

| option | |
|---|---|
| Carry the open entries into the next epoch | That must then wait for the close, which may take days. And a second stop may find the entries in neither. |
| Bound the seals by the clocks, or by the mark less the grace | Clocks may be wrong, and an epoch that has been handed over seals on behind a mark that stands. |
| Save them in a later grace | The city has none, and mergers would wait for a further frame. |
| Resume with any grace | With 500 ms the last second is over before a station has restarted. A later grace is still shortened there, by the 2 or 3 s by which the next epoch may begin ahead. |

Wrong at first: the close waited for the row's end, which a row can lack though the log has it. Two of 400 storms found that.
And an epoch that was resumed at once delivered its last attended second up to half a second early. The resumption now waits for that second's grace.

**Cost.** The row and the evidence have new fields. The open seconds' frames come when their grace ends, not at the close.

**Tests.** `TestNoStopEndsALongFirstGrace` and its neighbours, `TestALongFirstGraceOutlastsAShortStop` and `TestALaterGraceBesideALongFirstOneOutlastsAShortStop` in internal/station.
`TestInvariantsHoldWhileEpochsAreResumed` in internal/station/pair. `TestEveryKafkaReadingCountsOnceThroughCrashesWithinALongFirstGrace` in cmd/gridline.
