# A move with a copy of the old cluster's folder left the old maps behind

Fixed. Lost data.

**Found by** an independent test of the operator's tools.

**How it showed.** The restore said that the roads had their history. Every request that touched a bin of an earlier map got 503, and nothing can make a map again.

**Cause.** Maps lay only outside the clusters' folders, and a backup has each network's newest.

**Fix.** Whoever writes a file of segments first copies the maps that it names into the cluster's folder, and a cluster that takes over puts them back where maps are read.
0.10.0 kept no such copies, so a restore also looks for the maps that its queries' bins name, and fails with what to copy. A map that is lost all the same makes only its own bins `incomplete`.
Putting all maps into each backup would have made an hourly file as large as all of them.

**Cost.** Each map is stored twice, and each write of segments lists one folder more for each of its maps.

**Test.** `TestACopyOfAClustersFolderHasTheMapsThatItsBinsName`.
