# `observed` left out the readings that a station never read

Partly fixed. Wrong answer.

**How it showed.** With stations paused in an overload, 62% of evenly spread, timely readings were saved where `observed` was 0.85, and 49% where it was 0.70.
It also stayed 1 for senders that could reach no other station, if theirs had crashed or been silent for over ten seconds, or if other traffic rose meanwhile; and for JSON that was refused with 503.

**Cause.** What waits in a paused station's sockets comes after the seal, and what is sent to a dead one never comes. Neither was counted anywhere, and nor was a body that was not decoded.

**Fix.** A leader notices that a member or a router has been silent, or that it was held up itself. It then logs how many readings the last seconds had, and what the closing second lacks of that counts as shed. If it does not know that the silent member had senders, a tenth is allowed for chance. It does the same for any second in which readings were shed.
What a second lacks from a silent router counts even if others bring more.
A router that has had readings for a group sends its leader a message in every round for 3 s more, so that senders who merely stop leave `observed` at 1. The leader prompts one that is silent, since it may be well again.

After a crash, or ten seconds of silence, senders have normally moved, and `observed` must then be 1. So the leader keeps the least traffic of the eight seconds before, and counts what later ones lack of it beyond chance,
until the station is heard, the traffic is back, or an operator forgets the station. A new leader does so for each member that it has not heard, and for every station that it knows of if the last second before it was short of readings. JSON that is refused unread counts by its announced size, over HTTP and MQTT.
Its token pays for all of that, or headers alone could lower `observed` and use up the time that others need for decoding.

No fix exists for senders that stay stranded, beside others that are not, after the coordinators have replaced their station. Take one run in which a crowd leaves just as its station dies for good, and one in which it stays and can reach no other.
Every node receives the same in both. In the first the cluster has healed, and `observed` must be 1. To keep it low was tried, and two of about a thousand seeds of the simulation then had it low for good.
So after ten seconds, and once the station has no seat, the estimate goes on only while the group gets no readings at all.

Before that it is an estimate too. By their numbers, stranded senders beside as many new ones cannot be told from senders that moved, nor a few stranded ones from chance. Nor can a feed whose station died between two polls be told from one that has ended. A new leader does not know of a station that is no member and died with the last leader, or of one beyond its neighbourhood.
It was tried to call a group without readings unobserved while a station that had fed it in the two minutes before is dead. That caught the polled feed, but one vehicle that had passed 100 s before a crash
then kept an empty road unobserved for as long as the station stayed dead, so it was dropped. docs/guarantees.md lists the limits.

**Cost.** Up to six empty messages after the last reading that a router has for a group, a prompt in each round to an absent station, and one to each station that a new leader knows of if readings were missing. A new kind of log entry, and a field in snapshots, which programs before 0.4.0 cannot read.
`observed` is too low for up to ten seconds when the senders of a silent station have moved. If traffic falls just as a station dies, it is too low until one of them is back, or the station is replaced.

**Test.** `TestTheReadingsThatWaitAtAPausedStationAreUnobserved`, `TestReadingsThatAStationNeverReadsAreUnobserved`, `TestStrandedSendersAreUnobservedUntilTheyOrTheirStationAreBack`, `TestStrandedSendersStayUnobservedThroughAChangeOfLeader`, `TestAFewIrregularSendersThatAreStrandedDoNotLookLikeEmptyRoads` and `TestSendersThatStopLeaveAllObserved` in internal/station;
`TestTheStationIsToldOfJSONThatIsRefusedUnread`, `TestTheStationIsToldOfAnMQTTPacketThatIsRefusedUnread` and `TestATokenPaysForTheWholeOfABodyThatItOnlyAnnounces` in internal/station/ingest. Expected to fail: `TestSendersThatAReplacedStationHasStrandedAreUnobservedBesideOthers` and `TestStrandedSendersThatTheTrafficDoesNotShowAreUnobserved` in internal/station.
