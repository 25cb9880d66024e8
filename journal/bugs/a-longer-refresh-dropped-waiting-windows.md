# A change of the refresh dropped the windows that waited for a later grace

Fixed. Lost data: windows with no answer and no gap.

**How it showed.** In an independent test, with no fault. A query with a grace of 30 s had its refresh changed from 1 s to 60 s. Its stream lacked the 30 windows that had ended and were waiting.

**Cause.** A changed query took over all the time that was waiting, and the old generation owed no gap for it. That is whole only if the new refresh has all the old windows' ends. No other field that can be changed moves an end.

**Fix.** One function says where a generation ends, and the next begins there. If the new refresh does not divide the old one, that is the time of the change. A further change does not reach back into that gap. Ending the old generation just before the new one's first window would have left the windows between the new ends without a notice.

**Cost.** Such a change gives a gap as long as the query's grace.

**Test.** `TestEachWindowOfAChangedQueryIsInOneGeneration` in internal/coordinator.
