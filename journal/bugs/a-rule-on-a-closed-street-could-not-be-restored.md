# A rule could not be restored once one of its segments had left the map

Fixed. Lost data.

**Found by** an independent test of the operator's tools.

**How it showed.** A rule watched seven segments, and a newer map lacked one. In a new cluster `restore` and `apply` refused the whole rule.

**Cause.** Backups and dumps mark the rules that a gateway would not accept anew, and knew nothing of segments.

**Fix.** They look for a rule's segments in their own copy of the map. A restore notes such rules.

**Cost.** `restore` and `dump` index a map if a rule names segments of it.

**Test.** `TestARuleIsKeptThoughOneOfItsSegmentsHasLeftTheMap`.
