# A lost shelf takes resolutions, and alerts that still fire, with it

**Open.**

**Found by** an independent test of [the fix that shelves alerts](alerts-were-dropped-while-a-disk-had-room.md). That fix causes it, and recorded it as a cost.

**How it shows.** The webhook and the store are down for so long that notifications are shelved, and that gateway is then away for over two minutes.
An alert that the receiver has heard of may never be resolved, and one that still fires may never be announced to a `plain` or `slack` webhook. `GridlineMissed` says only that files are lost.
0.10.0 dropped more in such an outage, but only alerts that had begun and ended unheard. The rest outlasted any gateway's disk.

**Cause.** A page has the oldest entries, whatever they are, and the shelf has its only copy.

**What would mend it.** Keeping in the shard's record, beside the shelved pages, the entries that `dropEpisodes` would spare, and posting them in the place of pages that are lost.

**Test.** `TestTheResolutionOfAnAlertThatWasHeardOutlastsTheGatewaysDisk`.
