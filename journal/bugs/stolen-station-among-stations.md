# A stolen station could act for any group in its messages to other stations

Fixed. Lost data.

**How it showed.** In a review of what a station can send, and then in tests. With one message, any station could lead, stop or delete another's copy of any log. It could tell a router that it leads any group, and that the readings which it was then sent were saved. It could offer or acknowledge slots in any group's name, or give back slots that it never had, so that past seconds had a second, empty frame. And an archive copied the frames that it had made up.

**Cause.** A station checked that a message comes from a station, but not that the sender has a part in the group that it is about.

**Fix.** Raft messages, chunks and statuses count only from a station that the view or the log names for that group. A router takes a claim to lead, or an ack, only from a group's own stations and a leader that one of them has named. Offers and acknowledgements of slots count only from the stations of the group that they name, and slots are taken back only from a destination. An archive copies only from members and former members, which a group's row now lists.

That a stolen station could [stop a neighbour's process](stolen-member-stops-a-process.md), and [have its group listed as a destination](stolen-station-joins-transfers.md), had other causes.

**Cost.** A station that knows a new member of some group neither by its view nor by its log ignores it until it does. That costs time only while the coordinators are out of its reach, and a transfer of slots may then wait for them. Rows have a new field. They do not name [a substitute that left before the upgrade](a-substitute-from-before-the-upgrade-is-a-stranger.md).

**Test.** `TestAStationThatHasNoPartInALogCannotChangeIt` in internal/station/replica, `TestOnlyAGroupsOwnStationsCanLeadItOrSayThatAReadingIsSaved` in internal/station/router, `TestAStationCannotOfferSlotsThatAreNotItsGroups` and `TestAStationCannotAcknowledgeSlotsInAnotherGroupsName` in internal/station, `TestFramesAreNotCopiedFromAStationThatNeverWasAMember` in internal/station/framestore, and `TestARowNamesTheStationsThatHaveLeftItsGroup` in internal/coordinator.
