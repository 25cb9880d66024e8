# A rule or stream on a changed street went silent

Fixed in 0.11.0. A jam on the street raised nothing, for good, and nobody was told.

**Found by** independent tests of road networks and of an office's work. One moved vertex, or a side street, gives a street another id.

**How it showed.** The stream stayed open, and 45 of 45 windows had neither an answer nor a gap. The webhook got nothing in a minute of jam, and an alert that was firing was resolved.

**Cause.** `Choice.Among` skips the ids that a map lacks, and streams and the ruler had no other rows.

**Fix.** `Choice.Lost` gives those ids, and each gets a gap with its own reason, before the window's other rows. The ruler judges that gap like any other, so `GridlineNoData` is raised, and a firing alert stays.
The reply to a put has `lost`, with the rules and their segments, and `network put` prints it. In a stream of several networks, an id gets no gaps from a network that is known not to be its own.

**Not chosen.** To follow the street by its position: a split has no one successor, and a wrong guess would be silent again.

**Cost.** A rule that names a new map's segment before the windows have that map lacks data until they do.

**Tests.** `TestAStreamGetsGapsForANamedSegmentThatTheMapHasLost` and `TestAPutNamesTheRulesThatLoseASegmentAndThoseLackData` in internal/gateway/httpapi.
