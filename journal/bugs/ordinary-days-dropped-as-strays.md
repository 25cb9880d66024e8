# An import dropped ordinary days and hours at its ends as strays

Fixed. Lost data.

**How it showed.** An independent test of an office's work imported an even year, and lost three days at each end. Daily files in UTC lost their last hour on a machine in Berlin. The command counted them as imported.

**Cause.** Any midnight or pause within the outer hundredth of all rows set them apart.

**Fix.** Few is measured against the busiest 24 hours, and midnight counts only with a tenfold jump. Strays are left out of the counts and the period that are printed.

**Cost.** Late rows of yesterday that are over a tenth of the next bin's now make a bin of their own, like the first bin of any file.

**Rejected.** Removing strays altogether: one row with a wrong clock would then turn hours into an empty road.

**Test.** `TestOrdinaryDaysAndHoursAtTheEndsAreNoStrays` and `TestStraysAreNotCalledImported` in internal/importer.
