# A log that reached its quota never sealed again

Found by an independent test of the pair protocol. With a grace of 40 s and no fault, 4.2 million uncompressed readings filled a group's 64 MB. It then saved nothing for a minute, until the coordinator closed the epoch.

**Cause.** A second is sealed only after its notes and its "attended" entry are logged. The quota refused those too, and only a seal makes room.

**Fix.** Those entries may pass the quota (`AppendForSeal`), and the backup allows for that. Keeping a part of the quota back for them would not do:
a new writer can be past it from the start, with the seconds that were [spelled out for it](a-large-open-log-could-not-be-handed-on.md). They have 64 MB, far more than the notes of two minutes take.

Test: `TestALogThatIsFullStillSeals` in internal/station. Its first form passed without the fix, since large entries leave room for small ones. It now fills that too.
