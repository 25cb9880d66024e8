# Rates and travel times ignored the days and hours that were chosen

Fixed. Wrong answers.

**Found by** an independent test of an office's work on roads.

**How it showed.** `worst --days mon-fri --hours 7-10` gave a delay that was 11 times too small. `travel --step 1h --hours 7-9` listed the other 22 hours as not recorded. Python's `travel_times(hours="7-9")` gave a mean of 144 s for a true 261.

**Cause.** A step's rate was over its whole span. The list of travel times had every step. Python dropped any keyword of a route that it did not know.

**Fix.** `Event.Seconds` is the chosen time, and every rate uses it. The list has only the chosen steps. `travel_times` takes `days` and `hours`, and all calls about a route refuse an unknown keyword.

Beside it, `travel --step 1d` failed over a change of the clocks, and now divides its period as `history` does. And `alert show` no longer ends with "These are the first 0."

**Tests.** `TestAnOfficeFindsItsMorningQueueAndWhatThatCostsARoute` in cmd/gridline, and python/tests/test_travel.py.
