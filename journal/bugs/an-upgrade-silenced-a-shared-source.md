# An upgrade silenced a source that several tokens shared

Fixed before a release. A wrong `doubt`, caused by [a fix](a-token-hid-the-death-of-anothers-source.md).

**Found by** an independent test of that fix.

**How it showed.** Two programs shared a topic's partitions under 0.10.0, each with its own token, as the manual asked. After a rolling upgrade one of them got 409 for every renewal, and every answer in the city had `silent` in its `doubt`, for good. Forgetting the source could not help.
A source that had been tried with the root token, and then given its own, did the same.

**Cause.** The rule that only a source's first token may renew it was applied to the rows of 0.10.0, which took any token.

**Fix.** The rule holds for a source that is named from cluster version 10 on, whose row says so. The manual now asks for one token for each feed.
Taking the last token that renewed before the upgrade as the owner would not have served two programs.

**Cost.** Any token can still renew an older source, until an operator stops and forgets it once.

**Test.** `TestASourceThatSeveralTokensSharedBeforeAnUpgradeIsNotSilentAfterIt` in internal/station.
