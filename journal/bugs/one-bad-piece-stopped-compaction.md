# One unreadable piece stopped the compaction of all later stations

**Found by** a review of the design, and an independent test of the store. That a damaged piece held up its hour was a published limit.

**How it showed.** Reads of one piece of station 0 failed, and nothing was compacted.

**Cause.** Compaction returned at the first error, and the gateway then waited an hour.

**Fix.** Each home's hour is compacted by itself, and around any damaged piece, which stays until its day expires. Expiry and mending go on after an error too, and a failure is tried again after a minute.
An unreadable piece still holds up its own hour, since the error may pass. A day of history is likewise compacted around a damaged file.

**Tests.** `TestADayIsCompactedAroundADamagedFile`, `TestCompactionGoesAroundPiecesThatAreUnreadableOrDamaged`.
