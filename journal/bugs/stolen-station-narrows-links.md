# A stolen station could tell a merger that any group's link was full

Fixed. Security.

**How it showed.** In an independent review, and then in a test. One notice from a stranger had a merger ask the group for a smaller form of delivery, and one large delivery counted as that group's load on the link.

**Cause.** A merger checked a frame's sender only after it had noted the frame's size and taken the sender for the group's leader. It did not check the sender of a `Blocked` notice at all.

**Fix.** Both count only from a station that is or was a member of the group. Others are still acknowledged, since they may be members that the view lacks.

**Cost.** While a merger's view lacks a new member, that member's notices change no form.

**Test.** `TestOnlyAGroupsOwnStationsCanSayThatItsLinkIsFull` in internal/merger.
