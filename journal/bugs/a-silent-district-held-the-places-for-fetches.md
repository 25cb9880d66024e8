# A silent district kept other groups from being fetched

Fixed. Windows were `incomplete`.

**How it showed.** An independent test of the mergers paused half of a city with compact frames. Queries that were then made or renamed in the other half had about ten `incomplete` windows.

**Cause.** Only few fetches may cross a narrow link at once. Those from silent stations held the places until they timed out.

**Fix.** A fetch from a group that has been silent for 5 s does not count against the groups that deliver. One place for all silent groups was rejected, since it would slow those that still have a member.

**Cost.** Up to twice as many replies on the link, if silent groups do reply.

**Test.** `TestFetchesFromASilentDistrictLeaveANarrowLinkToTheOtherGroups` in internal/merger/fetch.
