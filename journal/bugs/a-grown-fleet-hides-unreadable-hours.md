# A fleet that is added again with more vehicles hides another's unreadable hours

**Open.** Wrong answer.

**Found by** an independent test of the fixes to imports.

**How it showed.** Cars and buses were imported together, with an hour of the cars unreadable. The buses came again with `--add` and one more bus. The cars' hour then passed for a fully observed, empty road.

**Cause.** [The earlier fix](unreadable-rows-were-forgotten.md) keeps a part only if the files have exactly its readings (`lacksUnreadable`). Files that have more replace it, and its unreadable rows are forgotten. No fix has been tried.

**Test.** `TestUnreadableRowsAreRememberedWhenAnotherFleetComesAgainLarger` in internal/importer.
