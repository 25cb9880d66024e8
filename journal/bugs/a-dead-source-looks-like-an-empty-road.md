# A dead source looks like an empty road

Fixed from about 4 s after its death. Until then it is open for the answers that are cut off in those seconds, and for all answers in a city without a `late_s`.
No count is wrong. It [ends no jam](silence-ended-a-jam.md), and [no other alert](a-dead-source-ended-an-alert.md). With a `late_s`, the frame that first names the source [also marks the seconds before](an-outage-left-a-late-feeds-seconds-unmarked.md).

**Found by** an independent review of the documented limits, and shown by killing a GTFS bridge.

**How it showed.** While a Kafka source, its broker or a GTFS bridge was down, answers were `empty`, with `observed` 1 and no `silent_stations`. Maps and rules said `no_traffic`, and an alert for speeding ended.

**Cause.** The cluster did not know that a source was meant to be running. To a station, one that has died is a sender that has finished.

**Fix.** A source renews a lease at any station, which tells the leader in its heartbeat. The cluster's row lists each source until an operator forgets it, and says whether its lease has lapsed.
Frames then name it like [any other silent feeder](stranded-senders-look-like-an-empty-road.md). So do the later frames whose graces end meanwhile, since a late feed's last seconds are sealed before it dies.
A writer that has not heard the coordinators [for 10 s](a-change-of-leader-called-sources-silent.md) calls every source silent. A topic's lease has a part for each partition, so a rebalance, a twin in another group and one dead broker need no rule of their own.

| option | why not |
|---|---|
| Call a group silent whenever its readings stop | It was tried, and marked every road that really emptied. |
| Go by broken connections | The source may be back at other stations, and a dead broker breaks none. |
| Lower `observed` | A dead bus feed would silence the alerts on cars. |
| A lease for each process | Every container with a new name would have to be forgotten. |
| End the lease at an orderly stop | A restart or a shutdown of its machine would then pass for empty roads. |

**What is left.** The lease lasts 3.5 s, and a heartbeat takes up to one more. Renewals that went to every writer, and had to come before each seal, would close that, at a message to each group in each round. That was not built.
Nor is a later frame marked if a bridge is back before its grace ends, though the feed may have dropped reports meanwhile. The seconds of the outage itself are marked.
Marking every grace that an outage touches would mark up to six hours of history for each restart of a Kafka source, which loses nothing.
A source that dies as the leader changes, or as a writer is cut off from it, goes unmarked for up to about 13 s.

**Proof that no lease is enough.** Take three runs. In one the road is empty, in one the producer behind a running source has stopped, and in one the source has just died. Stations get no readings in any, and the first two differ in no byte for ever.
So an answer without readings cannot say "no traffic" however soon a death is noticed, and the same holds for a producer that drops its late reports, or only the slow ones. What is true in all three is "no readings". The manual and the commands now say that, and `no_traffic` stays as its name in the API.
Once the source is named, every answer is [in doubt](../doubt.md), also one that has other readings.

**Cost.** Two requests a second for each source, and two more to Kafka. An operator has to forget a source that has ended. While no coordinator leads, a city with sources has no `no_traffic`.
Seconds stay marked even if a later grace saves all their readings. Later frames are not quiet while a source is silent.

**Test.** `TestTheRoadsOfADeadBridgeAreNotCalledEmpty` and `TestATopicIsSilentWhileItsBrokerOrItsSourceIsDown` in cmd/gridline, and feeders_test.go in internal/station.
There `TestADeadSourceIsNamedWithinFiveSecondsAndOneThatOnlyHasNoReadingsNever` and `TestASourceThatIsBackWithinAGraceIsNamedInTheSecondsOfItsOutage` hold what the manual states. `TestADeadSourceIsNamedFromItsFirstSecondWithoutReadings` is expected to fail. The first two replace two that asked for the source to be named from its first missed renewal, and in earlier seconds.
