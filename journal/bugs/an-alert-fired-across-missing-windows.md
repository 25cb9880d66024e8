# Two short breaches fired an alert, after a query was changed and a gateway restarted

Fixed. Wrong answer.

**How it showed.** With `hold_s` 10, two breaches of 4 s that were 12 s apart were posted as one episode of 20 s.

**Cause.** The saved state said that the first breach was pending. The new gateway had neither answers nor a gap for the windows after it, and took the next breach as its continuation. A query that was deleted and made again did the same.

**Fix.** A rule starts its hold time again at the gap of a change, and whenever a window does not directly follow the last one that it saw.

**Cost.** A change during a breach that has not fired yet can start the hold time again.

**Test.** `TestWindowsThatAQueryDidNotHaveCountTowardsNoHoldTime` in internal/gateway/httpapi.
