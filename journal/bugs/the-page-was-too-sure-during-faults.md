# The page was too sure during faults

**Found by** an independent test of the page.

**How it showed.** With both mergers paused, System said of each that the other answers, and then "Speeds are live". With two stations dead the demo said "no answer is lost". A figure under the chart's cursor stayed current without a gateway, and lists stayed unmarked for up to 10 s. After its gateway died, the demo's buttons were forbidden.

**Cause.** These were fixed sentences. The newest answer was taken for a current one. The lists always allowed for their slowest polling. The demo took its own other gateway for another site.

**Fix.** The coordinator looks whether a partner is up. The page claims only what it knows, marks an overdue figure under the cursor, and judges a list as of when it was asked for. The demo trusts its gateways' origins.

**Cost.** A list says *Waiting* about five seconds sooner when answers are slow.

**Test.** `TestThePageSaysWhatItsFiguresAreAndWhenTheyStop`, `TestAChartOutlastsANewLimitAndItsLastFigureGrowsOld`, `TestOnlyThisSiteCanKillAndOnlyStations`.
