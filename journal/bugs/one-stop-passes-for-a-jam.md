# One car's stop passes for a jam

Fixed for an alert's hold time. **Open** for the ranking, and for two stops in one window.

**Found by** an independent test of the page.

**How it showed.** On a very short street, one car that stood for 11 s fired a rule with a hold of 30 s, and led the ranking. The alert then lasted until the next vehicle passed.

**Cause.** The hold time counted windows, and a window of a minute keeps those readings for a minute. An answer did not say when its readings were taken.

**Fix.** Mergers tell gateways when a window's readings begin and end, and the mean of the newest. A jam's hold time runs only as far as the newest reading, and in thin traffic that must be slow too.

**Tried, and undone.** A slow window got no rank if one vehicle's short stop could explain it. An independent test showed that this hid real jams: eight buses that stood for good and reported once a minute had no rank, while their alert fired.
It also broke the promise that standstills rank first. One stop is the last of them, but still comes before every street that moves.

**What it needs.** Mergers know no vehicles, so one car's eleven readings look like those of eleven buses, and two stops like a bus that stays. Only stations could tell them apart. A least count would hide the jams of a sparse feed.

**Cost.** Four to six bytes in each answer that is kept, on 14 for a street's. A jam fires with the first report after its hold time, so later by up to the feed's interval.
A rule with a hold time needs a window that is at least as long as that interval, or it [never fires](a-sparse-feed-never-outlasts-a-hold-time.md).

**Test.** `TestOneShortStopDoesNotOutlastAHoldTime`, `TestAJamIsRankedHoweverSeldomItsVehiclesReport`. `TestOneShortStopDoesNotRankBeforeAQueue` and `TestTwoShortStopsDoNotOutlastAHoldTime` are expected to fail.
