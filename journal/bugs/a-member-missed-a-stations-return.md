# A member that had missed a station's return ignored it as leader, and the group could hang

Fixed. Hang.

**How it showed.** In an independent review of [the rule that a station which has left is a stranger](stolen-former-member-is-believed.md), in a test. A member was cut off while a drained station came back and took the lead.
It then got no new view, as when the coordinators are down. It never caught up, so the group stopped when its third member did, with two of three running.

**Cause.** The member knew the leader neither by its view nor by its log, and only the leader could bring its log up to date. That held for any new member, but the rule made it so after every drain.

**Fix.** A member that gets a Raft message from a stranger asks the members that it knows. It takes the membership of one whose log is further, until its own has got as far, or that one has left.

**Cost.** At most two questions a second to each other member, while a stranger calls. If every member that it knows is silent too, it still waits for a view.

**Test.** `TestAMemberThatMissedAStationsReturnFollowsItWithoutANewView` and `TestAStationThatHasLeftCannotVouchForItself` in internal/station/replica.
