# `observed` left out the readings that a station never read

Partly fixed. Wrong answer.

**How it showed.** With stations paused in an overload, 62% of evenly spread, timely readings were saved where `observed` was 0.85, and 49% where it was 0.70.
It also stayed 1 for senders that could reach no other station, if theirs had crashed or been silent for over ten seconds, or if other traffic rose meanwhile; and for JSON that was refused with 503.

**Cause.** What waits in a paused station's sockets comes after the seal, and what is sent to a dead one never comes. Neither was counted anywhere, and nor was a body that was not decoded.

**Fix.** A leader notices that a member or a router has been silent, or that it was held up itself. It then logs how many readings the last seconds had, and what the closing second lacks of that counts as shed. If it does not know that the silent member had senders, a tenth is allowed for chance. It does the same for any second in which readings were shed.
What a second lacks from a silent router counts even if others bring more.
A router that has had readings for a group sends its leader a message in every round for 3 s more, so that senders who merely stop leave `observed` at 1. The leader prompts one that is silent, since it may be well again.

After a crash, or ten seconds of silence, senders have normally moved, and `observed` must then be 1. So the leader keeps the least traffic of the eight seconds before, and counts what later ones lack of it beyond chance,
until the station is heard, the traffic is back, or an operator forgets the station. A new leader does so for each member that it has not heard, and for every station that it knows of if readings are missing just before its term or early in it.
In a large city, a group that has lost all its traffic stays unobserved through a change of leader until a reading comes.
A group with no readings must go on hearing from each station that has fed it, which catches one that dies between two polls. JSON that is refused unread counts by its announced size, over HTTP and MQTT.
Its token pays for all of that, or headers alone could lower `observed` and use up the time that others need for decoding.

No fix exists for senders that stay stranded, beside others that are not, after the coordinators have replaced their station. Take one run in which a crowd leaves just as its station dies for good, and one in which it stays and can reach no other.
Every node receives the same in both. In the first the cluster has healed, and `observed` must be 1. To keep it low was tried, and two of about a thousand seeds of the simulation then had it low for good.
So after ten seconds, and once the station has no seat, the estimate goes on only while the group gets no readings at all.

No fix exists either where one station's death hides behind other traffic, since `observed` must stay 1 when that death costs nothing. Each of these gives every node the same messages as such a run:

- Stranded senders beside as many new ones look like senders that have moved. Their ids do not help: in the other run the old ones leave, and the new ones come, all the same. To count a dead station's own traffic as lost
  while it has a seat was tried. It caught them, and failed `TestAFallInTrafficIsObservedOnceADeadStationsSendersHaveMoved`.
- A polled feed that is stranded beside other senders looks like one that has ended. To expect its last poll again was tried. It caught the feed, and three of some 300 seeds of the simulation then had `observed` low where nothing was lost.
- A few stranded senders look like chance.

One case has a fix left to try: a station that is in no group that the leader knows of, because it is a spare or lies beyond the neighbourhood. A feed that it strands between two polls is missed, and so are its senders after a change of leader, but for the case above.
To take such a station for dead whenever a new leader found readings missing was tried, and a seed of the simulation then had `observed` low in a healed cluster. The leader needs to know instead: the log could name the stations that have fed a group, and the coordinators say which of them are dead.
docs/guarantees.md lists the limits.

**Cost.** Up to six empty messages after the last reading that a router has for a group, a prompt in each round to an absent station, and one to each station that a new leader knows of if readings are missing. A group with no readings prompts each station that has fed it every ten seconds or so. A new kind of log entry, and a field in snapshots, which programs before 0.4.0 cannot read.
`observed` is too low for up to ten seconds when the senders of a silent station have moved. If traffic falls just as a station dies, it is too low until one of them is back, or the station is replaced.
A road that is really empty is unobserved from ten seconds after such a station has died, until it is back or replaced.

**Test.** `TestTheReadingsThatWaitAtAPausedStationAreUnobserved`, `TestReadingsThatAStationNeverReadsAreUnobserved`, `TestStrandedSendersAreUnobservedUntilTheyOrTheirStationAreBack`, `TestStrandedSendersStayUnobservedThroughAChangeOfLeader`, `TestSendersAreUnobservedIfTheirStationDiesTogetherWithTheLeader`, `TestTheStrandedSendersOfADistantStationStayUnobservedThroughAChangeOfLeader`, `TestAFeedIsUnobservedIfItsStationDiesBetweenTwoPolls`, `TestAPolledFeedIsUnobservedHoweverItsStationIsLost`, `TestAFewIrregularSendersThatAreStrandedDoNotLookLikeEmptyRoads` and `TestSendersThatStopLeaveAllObserved` in internal/station;
`TestTheStationIsToldOfJSONThatIsRefusedUnread`, `TestTheStationIsToldOfAnMQTTPacketThatIsRefusedUnread` and `TestATokenPaysForTheWholeOfABodyThatItOnlyAnnounces` in internal/station/ingest. Expected to fail: `TestSendersThatAReplacedStationHasStrandedAreUnobservedBesideOthers`, `TestStrandedSendersAreUnobservedBesideAsManyNewOnes`, `TestAPolledFeedThatIsStrandedBesideOtherSendersIsUnobserved` and `TestAPolledFeedWhoseDistantStationDiesIsUnobserved` in internal/station.
