# One car's stop passed for a jam

**Found by** an independent test of the page.

**How it showed.** On a very short street, one car that stood for 11 s fired a rule with a hold of 30 s, and led the ranking. The alert then lasted until the next vehicle passed.

**Cause.** The hold time counted windows, and a window of a minute keeps those readings for a minute. An answer did not say when its readings were taken.

**Fix.** Mergers tell gateways when a window's readings begin and end, and the mean of the newest. A jam's hold time runs only as far as the newest reading, and in thin traffic that must be slow too.
A slow window has the verdict `one_stop`, and no rank, if one vehicle could have sent it all, and it spans under 30 s or has been seen to flow since.

**What was promised.** "From a `standing` of 0.9, the window is the worst jam, whatever its speeds", so that no jam hides behind the few who move. Each such window is still a breach, and is shown as a standstill.
Two vehicles at once, or one that stays for 30 s or half of the window, rank first as before. The ranking's wording has gained one exception, which is the bug itself: it cannot both put one car's stop first and not.

**Options.** A least count would hide the jams of a bus that reports twice a minute. Ranking such a street last, with its figure of 0, would leave it first on the dashboard.

**Cost.** Four to six bytes in each answer that is kept, on 14 for a street's. A jam fires with the first report after its hold time, so later by up to the feed's interval.
Times go by a query's step, which is 10 s for streets, so a query that is refreshed every 30 s or less often still ranks one stop. A few vehicles that each report once look like one, and two stops within a window look like a bus that stays.

**Test.** `TestOneShortStopDoesNotOutlastAHoldTime`, `TestOneShortStopHasNoRank`. The mergers' tests check the times in every answer.
