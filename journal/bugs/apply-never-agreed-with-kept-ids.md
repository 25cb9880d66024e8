# `apply` never agreed with a map whose ids were kept

Fixed in 0.11.0, and caused by [keeping a reversed way's id](reversed-way-lost-its-history.md). No release had it.

**Found by** an independent test of the changes to maps.

**How it showed.** A folder got a newer extract in which one way was reversed. Every `gridline apply` from then on said that the network changes.

**Cause.** The put kept the street's old id, so the cluster's version was never the one that the folder's file has.

**Fix.** Where the versions differ, the plan fetches the present map, and keeps the ids as the put will.

**Test.** `TestAMapIsUnchangedIfItDiffersOnlyByIDsThatAPutKeeps` in internal/backup.

**Cost.** Such a plan downloads and indexes the map.
