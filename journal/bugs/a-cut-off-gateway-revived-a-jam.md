# A gateway that had been cut off revived a jam that had ended

**Found by** an independent test of the fixes to alerts. No release had it.

**How it showed.** While one gateway was cut off from the mergers, a jam cleared and the road emptied. The other resolved the alert. Once back, the first raised `GridlineNoData`, and fired the jam at Alertmanager again each minute.

**Cause.** [Silence ends no jam](silence-ended-a-jam.md), and that gateway had missed the only windows in which traffic moved.

**Fix.** A gateway notes a gap in its answers since a jam's last breach. If another has saved a later state without the jam, the next window without readings ends it. A breach takes that word back.

**Cost.** Gateways also decode the records of rules for Alertmanager, and look at each of a shard's matches when its record changes.

**Options.** Without the gap as a condition, a gateway that had missed the whole jam would end it for the others. Reading the records only once it is back was too late, since some eight seconds of windows then come at once.

**Test.** `TestAGatewayThatMissedTheEndOfAJamTakesAnothersWordForIt`, `TestARecordThatComesBeforeTheGapIsReadAgain`, `TestWordOfOneJamsEndDoesNotEndTheNext`, `TestAGatewayLearnsOfAJamsEndWhileItIsStillCutOff`.
