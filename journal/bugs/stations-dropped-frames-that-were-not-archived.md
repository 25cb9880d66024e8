# Stations that were short of disk dropped frames that were not archived

**Found by** a review of the published limits.

**How it showed.** With the archive behind and a disk nearly full, a station dropped its oldest frames, and went on acknowledging new readings.

**Cause.** That was by design: live answers came before saved readings.

**Fix.** It keeps the frames, and sheds new readings until the archive has caught up, is turned off, or the disk has room. Senders are told, and `observed` shows it.

**Rejected.** Letting the disk fill: the station could then not even seal empty seconds, and other nodes may share that disk.

**Cost.** Availability. A long outage of the store now ends in shedding, and so does [a long wait for one group](one-group-makes-all-stations-keep-their-frames.md). A station's heartbeat has a flag in place of a second.

**Tests.** `TestStationsThatAreShortOfDiskShedNewReadingsAndKeepThoseThatAreNotArchived`, `TestFramesAreKeptUntilTheyAreArchivedEvenIfTheDiskIsFull`.
