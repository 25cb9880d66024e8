# A restarted merger counts a network's windows again from the stations

Open. It costs time, in which the partner answers alone and a rolling upgrade must wait.

**Found by** an independent run of `nation` on six machines.

**How it shows.** A merger that was killed after nine minutes copied its partner's 20,000 windows in 9 s, and was healthy only after 205 to 213 s. The last to wait were two queries, presumably the network's.

**Cause.** internal/merger/restore copies only the windows of areas. A network's query fetches every frame of its window, and matches the readings again.

**What a fix needs.** The partner could send the segments' counted seconds too. That was not tried.

**Test.** `TestARestartedMergerTakesANetworksWindowsFromItsPartner` in internal/merger is expected to fail: 1,170 frames are fetched for a network, and 180 for an area with the same window.
