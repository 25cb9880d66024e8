# A grantor that was put back from an old copy renewed the lease of a replaced log

Partly fixed. Wrong answer.

**How it showed.** In the simulation two members were cut off, and their group was replaced. A grantor was then put back from an older copy, and started beyond the cut. The old log saved readings again, and answers were `ok` without them.

**Cause.** The copy had forgotten that it refused, and the stations that it could ask knew no better. Its grant made up the half.

**Fix.** A grant says whether its grantor has started without coordinators, and one such grant does not count. That covers one bad disk among a group's grantors, as elsewhere among its members.
Among four grantors or fewer a member's grant still counts, since the members with which it must compare logs include one that refuses.

Still open: two such copies make up the half, and answers are again `ok` without the old log's readings. To count no such grant would end that, but a city that restarts without coordinators would then save nothing. Left to try: count them only if every grantor has replied. One dead grantor would then stop its groups in such a city.

**Cost.** After a restart without coordinators, a lease needs one grantor more than half. A grant has one more field.

**Test.** `TestNoAnswerLacksReadingsWhenAGrantorIsPutBackBeyondACut` in internal/lab/sim. `TestNoAnswerLacksReadingsWhenTwoGrantorsArePutBackBeyondACut` there is expected to fail.
