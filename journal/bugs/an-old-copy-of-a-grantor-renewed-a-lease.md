# A grantor that was put back from an old copy renewed the lease of a replaced log

Fixed. Wrong answer.

**How it showed.** In the simulation two members were cut off, and their group was replaced. A grantor was then put back from an older copy, and started beyond the cut. The old log saved readings again, and answers were `ok` without them.

**Cause.** The copy had forgotten that it refused, and the stations that it could ask knew no better. Its grant made up the half.

**Fix.** A grant says whether its grantor has started without coordinators, and one such grant does not count. That covers one bad disk among a group's grantors, as elsewhere among its members.
Among four grantors or fewer a member's grant still counts, since the members with which it must compare logs include one that refuses.

**Cost.** After a restart without coordinators, a lease needs one grantor more than half. A grant has one more field.

**Test.** `TestNoAnswerLacksReadingsWhenAGrantorIsPutBackBeyondACut` in internal/lab/sim.
