# A cluster that stood by adopts too few bins

**Open.**

**Found by** an independent test of the fixes to `restore`.

**It shows** when the new cluster is started ahead of a move, while the old one still has the traffic. `restore` ends with status 1, and history is `incomplete`:

- without an archive, for all of the overlap, if the new cluster began longer ago than `retention_s`;
- for the rest of the day, in UTC, after the new cluster has saved even one trial reading.

The old folder still has the bins, and a fresh cluster adopts them all. 0.8.0 adopted them in both cases.

**The cause** is the fix for [an old cluster that ran on](an-old-cluster-that-ran-on-emptied-history.md). A day's bins are adopted only up to the first second that the new cluster does not know to be empty. That fix stays, since without it history is wrong, and nothing says so.

**What would fix it.** Asking about each bin, and telling the new cluster's outages from idle time. Without an archive it also takes a lasting record of which bins had readings. Neither was tried.

**Test:** `TestBinsAreAdoptedOnceTheNewClusterIsIdleAgain`, of the second case.
