# A banned station stayed silent for good

**Found by** an independent test of the operator's tools.

**How it showed.** After a ban, every answer in that station's cells had `silent_stations`, so an empty road there always raised `GridlineNoData`.

**Cause.** Only leaving the view ended a station's silence, and a banned one may not be forgotten.

**Fix.** A banned station counts as gone.

**Options.** Keeping bans apart from the nodes' rows needs a new kind of record, and a second step of the operator.

**Test.** `TestADeadStationIsSilentUntilItIsBanned`.
