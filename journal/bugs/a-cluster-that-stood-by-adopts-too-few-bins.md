# A cluster that stood by adopts too few bins

**Found by** an independent test of the fixes to `restore`.

**It showed** when the new cluster was started ahead of a move, while the old one still had the traffic. `restore` ended with status 1, and history was `incomplete`:

- without an archive, for all of the overlap, if the new cluster began longer ago than `retention_s`;
- for the rest of the day, in UTC, after the new cluster had saved even one trial reading.

**The cause** was the fix for [an old cluster that ran on](an-old-cluster-that-ran-on-emptied-history.md). A day's bins were adopted only up to the first second that the new cluster did not know to be empty.

**The fix.** Every idle stretch of a bin or more is adopted. After the first reading an outage does not count as idle, since senders may have moved by then. Without an archive, gateways note the idle stretches in the store, up to a hundred.

**It costs** each gateway of a cluster without an archive a listing every five minutes, and one second of a busy city's frames, or all of an idle one's.
Time stays unknown, and is left out and reported, if [no gateway could note it](idle-time-that-nobody-noted.md).

**Tests:** `TestBinsAreAdoptedOnceTheNewClusterIsIdleAgain` and `TestAClusterWithoutAnArchiveRemembersWhenItStoodBy`.
