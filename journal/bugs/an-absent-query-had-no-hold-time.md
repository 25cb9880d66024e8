# An absent query raised an alarm with no hold time

**Found by** an independent test of mergers and gateways.

**How it showed.** A query that is refreshed every 30 s was away for 3 s, and missed no window. `GridlineNoData` fired at once.

**Cause.** The absence was counted from the end of the last window.

**Fix.** It is counted from when the next was due.

**Options.** Counting from when a gateway notices would give the alert another id at each.

**Test.** `TestAnAbsentQueryLacksDataFromWhenItsNextWindowWasDue`.
