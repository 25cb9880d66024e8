# One paused client with the root token kept the others out

**Found by** an independent tester of [the fix](some-requests-are-outside-the-budget.md) that caused it. It was in no release.

**How it showed.** A gateway of 1,000 MB had 40,000 queries. One client asked for their list with the root token, and stopped reading. From then on, `gridline query list` waited 10 s and got 429.

**Cause.** A reply holds its memory until it is written, and writing has no deadline. All operators share the root's part, and that token cannot be revoked. A request that needs the whole part could also not begin while a job held a little of it.

**Fix.** When any request lacks room, the root's counted replies that have been stuck for 5 s are cut off. A request of the root's that has waited 7.5 s may overdraw a part that is not full. A plain deadline for writing would also cut off a pager that is in nobody's way.

**Cost.** A paused client may have to ask again.

**Test.** `TestAPausedClientWithTheRootTokenKeepsNoOtherOut` and `TestASmallJobDoesNotKeepOutTheRootsLargestRequests` in internal/gateway/httpapi.
