# While the authority was changed, a station could be cut off from its peers

Fixed. Hang.

**How it showed.** On real processes, in a change of authority through a bundle of both, with one station shut out. An emptied station that trusted only the new authority took no part in its groups until its peers had been restarted too.

**Cause.** Its peers passed on the last [run](stolen-member-stops-a-process.md) of the station that was shut out, signed under the former authority. It dropped every message that named a run whose signature did not hold.

**Fix.** It leaves that run out, and uses the rest. No process of an authority that it does not trust can connect, so it needs no fence against one. And a thief gains nothing that it would not by naming no run.

**Cost.** None.

**Test.** `TestARunOfAFormerAuthorityDoesNotCutAStationOffFromItsPeers` in internal/station/replica.
