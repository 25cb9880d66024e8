# A resolution died with its gateway

**Found by** an independent test of mergers and gateways.

**How it showed.** A jam cleared during a rolling restart of two gateways, and the webhook never heard of that.

**Cause.** The cleared state was saved before its resolution was delivered, and the record kept only alerts that were undelivered. A rule for one query kept neither, and its full queue dropped the oldest notification, which is the resolution that the receiver awaits.

**Fix.** Both kinds of record keep what waits, and a gateway that starts sends it. A full queue drops only episodes of which the receiver has heard nothing.

**Cost.** One more write of a record after such a delivery. It keeps four ended episodes of a query.

**Options.** Posting on SIGTERM does nothing for a crash. Saving only once all is delivered would never save a busy shard.

**Test.** `TestAResolutionThatWaitsOutlastsItsGateway`, `TestARuleForOneQueryKeepsWhatItOwesThroughALongOutage`.
