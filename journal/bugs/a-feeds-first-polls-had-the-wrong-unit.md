# A GTFS feed in km/h had its first polls saved as m/s

**Found by** a reading of the documents, which gave it as a limit.

**How it showed.** Buses at 36 km/h were saved at 36 m/s for a poll or two after each start, until the bridge refused the feed. A wrong `--speed-unit` was believed for good.

**Cause.** The bridge guessed that a feed follows the standard. The first feed of buses at 20 km/h is, byte for byte, that of coaches at 20 m/s.

**Tried.** Holding the first reports until the next showed the unit. That had to give up before their grace ended, and [held good reports too](a-bridge-that-starts-holds-good-reports.md).

**Fix.** The bridge does not start without `--speed-unit`. Once the ways contradict that, it skips the reports and lets its lease lapse, unless it is given `--trust-speeds`.
Until then it saves what the operator has stated.

**Cost.** Every command line of an earlier version needs the flag, or `GRIDLINE_FEED_SPEED_UNIT`.

**Test.** `TestABridgeDoesNotGuessTheUnit` in cmd/gridline, and `TestAStatedUnitThatTheWaysContradictIsRefused` in internal/gtfs.
