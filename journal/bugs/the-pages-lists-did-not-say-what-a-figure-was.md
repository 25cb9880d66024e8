# The page's lists did not say what a figure was

**Found by** an independent test of the page.

**How it showed.** Only the panel said that a figure could grow, or had waited 30 s. A place ranked at "51% of 40 km/h" opened with a mean of 40. A limit of 32.5 showed as 33, a new limit erased the chart, and the ninth and tenth percentiles were not drawn.

**Cause.** The lists ignored `final` and the cut-off. The ranking counts the time in queues, and the panel of a place weighed by distance had no such figure.

**Fix.** The lists say "so far" and "30 s ago". The panel gives the speed that the ranking went by. The chart keeps its answers through a new name or limit, and uses its colours again.

**Test.** `TestThePageSaysWhatItsFiguresAreAndWhenTheyStop`, `TestAChartOutlastsANewLimitAndItsLastFigureGrowsOld`.
