# A leader whose old copy had forgotten a change of grantors renewed the lease of a replaced log

Fixed. Wrong answer.

**How it showed.** An independent review found it among the documents' limits, and the simulation then showed it. A member's folder was copied, and more grantors joined. The members were cut off with all the earlier grantors,
and their group was replaced. The member was then started from its copy, beyond the cut. The old log saved readings again, and answers were `ok` without them.

**Cause.** The coordinators count by a change of grantors once every member has it on disk. One old disk undid that, and its leader counted half of the grantors that it knew of.

**Fix.** A leader that has started without coordinators asks the other members which grantors they count. It has no lease from grantors until one has replied. If that one's view is newer, it needs half of those grantors too.

**Cost.** While no coordinator leads, a group whose leader is on such a copy saves nothing, unless the grantors that it knows of suffice by both counts. Nor does one whose other members have both pieced their views together.
A request and its reply have one more optional field each.

**Test.** `TestNoAnswerLacksReadingsWhenALeadersOldCopyHasForgottenMostGrantors` in internal/lab/sim; `TestALeaderThatMayBeAnOldCopyAlsoCountsTheGrantorsOfAnotherMember` in internal/platform/node.

**Since.** In [0.8.0](../three-or-five.md) no node starts without a leading coordinator. Saved views, saved tokens and their tests are gone. A leader on an old copy gets its grantors from the coordinators.
