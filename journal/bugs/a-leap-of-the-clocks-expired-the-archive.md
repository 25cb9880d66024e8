# Clocks that were a month ahead for three minutes expired the archive

**Found by** an independent test of the store.

**How it showed.** With `archive_days` 2, yesterday's files were removed.

**Cause.** A day goes only once the store has enough later ones. But mergers fill the skipped time with empty files, so that guard rested on the same clocks. Mending would do the same to history's guard.

**Fix.** Only days, and for history bins, in which something was observed count as later. A stray file in a day's folder no longer stops its expiry, or imports.

**Rejected.** Counting only days with readings: a town whose feed has stopped would keep its readings for ever. Following the clocks at a bounded rate: that needs a stored age, and a restart during the leap defeats it.

**Cost.** After a long stop, old days stay for as much longer. The day in which a leap ends is observed, so the oldest day may still go a day early.

**Tests.** `TestDaysThatAClockHasSkippedExpireNothing`, `TestBinsOfTheTimeThatAClockHasSkippedExpireNothing`.
