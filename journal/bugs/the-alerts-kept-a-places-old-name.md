# The page's list of alerts kept a place's old name

**Found by** CI, on a machine with several times as much work as cores.

**How it showed.** A place was renamed, and the list of alerts went on showing its former name until the page was loaded again or the place was chosen.

**Cause.** Names were asked for once. The test had passed only because the chosen place was usually loaded again before it was left.

**Fix.** A name is asked for again once it is 30 s old.

**Test.** `TestThePageNamesThePlacesAtWhichARuleWithASelectorFires` now also renames a place that is not chosen.
