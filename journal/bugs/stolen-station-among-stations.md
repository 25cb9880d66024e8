# A stolen station can harm other groups through its messages to other stations

Partly fixed. Security.

**How it showed.** In a review of what a station can send, and then in tests. With one message, any station could lead, stop or delete another's copy of any log, or stop that process by naming a higher run. It could also tell a router that it leads any group, and that the readings which it was then sent were saved.

**Cause.** A station checks that a message comes from a station, but not that the sender has a part in the group that it is about.

**Fix.** Raft messages, chunks and statuses count only from a station that the view or the log names for that group. Runs count only from one that shares a group with the receiver. A router takes a claim to lead, or an ack, only from a group's own stations and a leader that one of them has named. What remains, with nothing tried yet:

- A station that shares one group with another can still stop that process by naming a higher run, and so cost its other groups a member until it is restarted. Fencing relies on one peer's word, so this needs the coordinators' incarnation as a second.
- For a group that its partial view lacks, a router takes an ack from any station that guesses the batch's id, since it does not know the members of earlier logs.
- An archive copies frames from any station that offers them, since former members hand theirs off and the view does not keep their names.
- A leader does not check who sends an offer or an acknowledgement of slots.

**Cost.** A member whose view and log both lack a new member ignores it until one of them catches up. That costs time only while the coordinators are out of its reach.

**Test.** `TestAStationThatHasNoPartInALogCannotChangeIt` in internal/station/replica, and `TestOnlyAGroupsOwnStationsCanLeadItOrSayThatAReadingIsSaved` in internal/station/router. `TestOneMemberCannotStopAnothersProcess` in the former is expected to fail.
