# The page's forms changed what was typed

**Found by** an independent test of the page.

**How it showed.** A second place silently kept the first one's least speed. A limit of 30 km/h became 30 mph when the unit was switched. Clicks in the System tab added corners. A taken name, "..", a limit of 1000 and a damaged bookmark gave raw errors. An alert on speeding was named "-slow", and one for below 0 was accepted. Map swapped the 15th percentile for the 85th, links lacked the unit, and a deleted place could not be unticked.

**Cause.** Fields outlived their place and their unit, and what was typed or bookmarked went to the gateway unchecked. Ticked places were never loaded again.

**Fix.** Filters are cleared for each place, and typed speeds are converted. Names, speeds and bookmarks are checked, each in one place. Ticked places follow the cluster.

**Cost.** Each ticked place is loaded again, at most every five seconds, when the revision has moved.

**Rejected.** Letting *Edit* remove a least speed: the history that the place keeps was recorded with it.

**Test.** `TestThePagesFormsSaveWhatWasMeant`.
