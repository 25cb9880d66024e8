# The demo's buses had no history

**Found by** an independent test of the page.

**How it showed.** *All buses* had *No traffic* for the last week.

**Cause.** Its bin was saved before the routes were added to it.

**Fix.** It is saved after them.

**Test.** `TestEveryDistrictHasMadeUpTraffic`.
