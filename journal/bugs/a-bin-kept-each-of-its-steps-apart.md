# A network's bin kept each of its steps apart

Fixed in 0.11.0. A query with a short window that fitted when it was admitted was suspended as its first bin filled, with no edit at all.

**Found by** the control of the test of [old maps](old-maps-were-in-no-budget.md). It failed only if a bin of five minutes began early in the run. The first guess, a starved machine, was wrong, and 0.10.0 fails alike.

**How it showed.** With 3,200 segments, 20,000 readings a second and a window of 60 s, the query grew from 8 MB by 150 kB a second, and 21 of 90 windows were gaps.

**Cause.** A step that had left the window stayed a class of its own until its bin was written. With a dozen readings on a segment, a step cannot be rounded, and its totals take more than its speeds.

**Fix.** Such steps join one class for their bin. While the bin is open, the class is rounded into one lot whenever it has grown by half. The slack that each lot has used is carried along, so the bound is the same. That query now ends its bin at 12 MB.

**Cost.** With 10,000 segments, 40,000 readings a second and a window of 60 s, `BenchmarkNation` takes 0.0063, 0.0076 and 0.0072 cores, against 0.0058, 0.0068 and 0.0068 for 0.10.0, on a busy machine. A bin's file has 2.11 MB for 2.02. A window that is as long as a bin is not affected.

**Test.** `TestTheReadingsThatOnlyABinStillNeedsAreRoundedTogether` in internal/merger.
