# A long outage of a webhook can lose notifications

**Open.**

**Found by** a reading of the code that saves what waits.

**How it showed.** Five episodes of one query wait when every gateway is restarted, and four are left. A rule that is deleted while its webhook is down for over a minute never has its alerts resolved.

**Cause.** A record keeps four ended episodes of a query, and a deleted rule has no record.

**Options.** A lasting queue of its own would do, but the coordinators' records are too small for one.

**Test.** `TestEveryEpisodeThatWaitsOutlastsItsGateway`.
