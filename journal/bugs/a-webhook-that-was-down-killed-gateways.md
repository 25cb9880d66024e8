# A webhook that was down killed the gateways

**Found by** an independent test of limits under stress.

**How it showed.** With 25 rules over 2,000 streets whose alerts came and went, both gateways ran out of memory in under three minutes.

**Cause.** Each rule could queue 500,000 events, and nothing bounded them together.

**Fix.** They share one backlog, sized by the gateway's memory. Beyond it, episodes whose alert and resolution both wait are dropped, oldest first. What is left is a few events for each match.

**Cost.** A receiver hears nothing of those episodes.

**Options.** Dropping the oldest events loses resolutions. An equal share for each possible rule would drop alerts in an ordinary burst.

**Test.** `TestRulesWhoseWebhookIsDownShareOneBacklogAndDropOnlyWholeEpisodes`.
