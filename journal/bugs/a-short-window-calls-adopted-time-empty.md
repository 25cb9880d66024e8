# A short window calls imported or adopted time empty

**Found by** independent tests of the store and of the operator's tools.

**It showed** in a cluster's first hour. A window of under 120 s of imported or adopted time was `empty`, while a longer one had the readings. A longer one in turn took masked seconds, and the time between the clusters, as empty.

**The cause.** The source was chosen by a window's age alone, and mergers know nothing from before the cluster. The archive took all its holes before the cluster as empty for a window.

**The fix.** A window that begins before the cluster goes to the archive. Holes are empty only for a window that ends in the cluster's time, and of whose earlier part the archive has nothing.

**It costs** a 503 for such a window while the store fails, if it has an `end_ms`. One that ends now is still answered from the stations then, as a live one is. A window that lies wholly before the cluster, and is not in the archive, is now `incomplete`.

**Tests:** `TestAShortWindowFromBeforeTheClusterIsAnsweredByTheArchiveAlone` and `TestAWindowTakesNoHoleInAnEarlierPastAsEmpty`.
