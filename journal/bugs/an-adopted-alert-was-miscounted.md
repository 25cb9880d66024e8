# An adopted alert was miscounted

**Found by** an independent test of the fixes to alerts. No release had it.

**How it showed.** A jam began while one gateway was cut off. After it had cleared, that gateway's rule stayed `pending`, with -1 of its matches firing.

**Cause.** Adopting another gateway's episode turned a pending match into a firing one, and left the counts as they were.

**Fix.** The match is counted again, which costs nothing.

**Test.** `TestAnAdoptedAlertIsCountedAsFiring`.
