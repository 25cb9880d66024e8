# A new layout suspended every query of a merger that was 60% full

Found by an independent test of mergers and gateways. Killing, adding or draining one merger turned over 40% of the streets' windows into gaps, and still did ten minutes later.

**Cause.** While two layouts run, each compiles its own copy of a query, and the budget began with the fixed bytes of both. For streets nearly all bytes are fixed. So the sum was over the limit,
no suspension could lower it, and nothing fitted, in either layout.

**Fix.** The fixed bytes of a newer layout are not counted until the older has gone. They were held either way, and the view's row and area are shared.

Putting the spare in a dead merger's place within the same layout was considered. It would spare the other pairs the double work, but does nothing for added mergers, and is a second way to change a layout.

**Cost.** While two layouts run, the newer one's fixed bytes come out of the third of the memory that is kept for garbage. Windows still [needed room twice](a-new-layout-needs-room-for-every-window-twice.md).

Test: `TestANewLayoutSuspendsNoneOfManySmallQueries` in internal/merger.
