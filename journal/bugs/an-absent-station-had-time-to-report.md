# The station that an upgrade's test keeps away had time to report

**How it showed.** CI failed once on overloaded cores, in `TestFoldersOfEveryReleaseOpenWhole/format-5/a-station-away`: the status never said that it waited for the absent station.

**Cause.** The test started all nodes, and then killed that one. The launch took 14 s, so the station had run for seven, and had reported its old logs. A pause of 7 s in the launch gives the same failure.

**Fix.** The test locks that station out of its folder until it is dead. It demands the same as before.
