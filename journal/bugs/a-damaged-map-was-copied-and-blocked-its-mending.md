# A damaged map was copied, and blocked its own mending

Fixed in 0.11.0. Three places knew of an absent map, but not of [a damaged one](a-damaged-map-was-never-mended.md).

**Found by** an independent test of the changes to maps, which changed one byte of a map.

**How it showed.** A map was damaged before its first bin. The nodes mended it, but the copy in the cluster's folder, which is the only one after a move, stayed damaged. With all copies damaged, travel times of a period that touched the map got 503. So did the put that the refusal advised, if the streets' ids were made by `gridline init`.

**Cause.** The cluster's copy was made without decoding it. The division of a period by maps, and the put's search for unchanged streets, each took only an absent file for a lost map.

**Fix.** Only a sound map is copied, and all three go by `networkfiles.IsLost`.

**Tests.** `TestAClustersFolderGetsNoDamagedCopyOfAMap` in internal/history/networkfiles; `TestADamagedMapCostsRoutesAndBottlenecksOnlyItsOwnSteps` and `TestAPutMendsAMapWhoseCopiesAreAllDamaged` in internal/gateway/httpapi.

**Cost.** The node that writes a map's first bin decodes that map once more.
