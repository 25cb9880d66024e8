# `add-streets` with other flags marked good streets as mixed

Fixed.

**How it showed.** An independent test of an office's work ran `add-streets --no-headings` after a plain run. It marked 125 of 228 queries as mixed, which ended their ranks and alerts.

**Cause.** Each earlier query was held against a corridor that had been fitted with this run's flags.

**Fix.** Each is judged by its own width and direction. If the flags ask for others, the command says so, and names `--prefix`.

**Cost.** Streets that have a query are fitted twice.

**Rejected.** Refusing such a run, though it may be meant for streets that have no query yet.

**Test.** `TestOtherFlagsLeaveEarlierStreetsAsTheyAre`.
