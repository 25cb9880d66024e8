# A later network with the same name hid a deleted query's history

Fixed. Misleading output.

**Found by** an independent test of the guards on maps, from an earlier test's lead.

**How it showed.** A query and its network were deleted, and another token put a map under that name. The deleted query's history then listed the new map's segments, all `incomplete`, and none of its own unless they were named.

**Cause.** History was listed by the newest version under the network's name.

**Fix.** A deleted query goes by the versions from before its deletion. A network's row keeps 64 versions, so after that many more its segments must be named again.

**Test.** `TestALaterNetworkOfTheSameNameHidesNoDeletedQuerysHistory` in internal/gateway/httpapi.
