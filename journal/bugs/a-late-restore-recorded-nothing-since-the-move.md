# A late restore recorded nothing between the move and itself

Fixed. Lost data.

**Found by** an independent test of the operator's tools.

**How it showed.** The senders moved, and the backup was restored 30 s later with `--moved`. History had 980 of 3,460 readings, though the stations had all.

**Cause.** A restored query recorded from its own creation.

**Fix.** It records from the end of the move, also if a later restore brings that forward. Mergers make those bins from the stations, and the restore notes it if they no longer keep that time.

**Cost.** None.

**Test.** `TestAQueryThatIsRestoredLateRecordsFromTheEndOfTheMove`.
