# A cut-off gateway raised a false alarm that nobody resolved

**Found by** an independent test of mergers and gateways.

**How it showed.** One gateway lost both mergers, posted `GridlineNoData` while the other had every answer, and was restarted. No resolution came.

**Cause.** It took its own gaps for missing data. The other gateway then saved its state over that episode.

**Fix.** Heartbeats say whether a gateway hears the mergers. One that does not leaves alerts to one that does. And each gateway adopts the episodes that another has saved, so it also resolves the second id of a jam.

**Cost.** A cut-off gateway asks for the cluster's status each second. One that reaches no coordinator either cannot tell, and still raises the alarm.

**Options.** If no cut-off gateway raised it, nobody would when all mergers are down.

**Test.** `TestGapsThatAreLeftToAnotherGatewayRaiseNothing`, `TestAnEpisodeThatOnlyADeadGatewayHadIsResolved`.
