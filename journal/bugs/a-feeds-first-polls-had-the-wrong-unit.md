# A GTFS feed in km/h had its first polls saved as m/s

Fixed in 0.10.0 for a unit that is not stated, with a proof for one that is stated falsely. Wrong answer. What follows first is the state of 0.9.0.

**Found by** a reading of the documents, which gave it as a limit.

**How it showed.** Buses at 36 km/h were saved at 36 m/s for a poll or two after each start, until the bridge refused the feed.

**Cause.** The unit shows only in the way between two reports of a vehicle, and the first were sent at once.

**Fix.** Without `--speed-unit`, the first reports are held until there are twenty drives, or as many steps as vehicles and nothing points to a wrong unit. If the feed is then refused, so are they.
Standing ones are held too, since alone they would look like a jam. None is held beyond half of its last grace, which leaves the rest for an outage, or beyond the first two minutes.
A stated unit is checked too. Once the ways contradict the unit, the bridge skips the reports unless it is given `--trust-speeds`. It [renews no lease](a-dead-source-looks-like-an-empty-road.md) while it skips or holds them.

**Tried and undone.** For a few hours of development the bridge refused to start without `--speed-unit`, and held nothing. That closed this bug and its cost on paper, since a wrong unit was then the operator's word.
But it broke the released and documented command for everybody whose feed follows the standard, and they gained nothing. Nor did the others: whoever does not know the unit types `mps`, and then has the first reports saved where they would have been held.

**What cannot be fixed.** The first feed of buses at 20 km/h is, byte for byte, that of coaches at 20 m/s. If the last grace ends before the next, refusing it loses the readings of a feed that follows the standard.
The same holds for as long as nothing drives.

**What is open.** The bridge stops holding before it must: at half of the last grace, after two minutes, when nothing drives, and when it is stopped. With a wrong `--speed-unit`, reports are saved until twenty drives contradict it.
Wrong times in a feed that is seldom rewritten go unnoticed, and spoil derived speeds.

**Cost.** [Good reports are held too](a-bridge-that-starts-holds-good-reports.md).

**The end.** The bridge assumes no unit. Without one it [only measures](../speed-units.md), which answers the objection above: whoever does not know the unit is told it.

**Proof, for a false statement.** The first feeds of buses at 36 km/h and of trains at 36 m/s are the same bytes, and the operator has said m/s of both. The trains' reports have to be saved, and within a grace that can end before the next feed.
So the buses' are saved too. Once the ways contradict the unit, the bridge skips those vehicles, says that their earlier reports were saved as stated, and prints the `gridline mask` command for that time.

**Test.** `TestWithoutAUnitNothingIsSentAndTheSpeedsAreMeasured`, and `TestAFalselyStatedUnitIsBelievedOnlyUntilTheWaysContradictIt`, which replaces `TestNoReportIsSavedInAWrongUnit`. Both are in internal/gtfs.
