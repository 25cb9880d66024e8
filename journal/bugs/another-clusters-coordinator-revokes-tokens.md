# A coordinator with another cluster's folder made a node refuse every token

Fixed. Hang.

**How it showed.** In an independent review, a gateway restarted while no coordinator led, and one coordinator had been given its folder from an earlier cluster. The gateway refused all tokens with 401, and saved that.

**Cause.** A node on a saved view [drops the tokens that a newer list lacks](revoked-token-on-a-saved-view.md). Other nodes are refused if they belong to another cluster, but a coordinator is not, and its list named no cluster.

**Fix.** A coordinator's list names its cluster, and counts only at that cluster's nodes.

**Cost.** An optional field in one message, and in the coordinator's file `tokens`.

**Test.** `TestACoordinatorOfAnotherClusterTakesNoTokenAway` in internal/platform/node, and `TestACoordinatorsListOfTokensNamesItsCluster` in internal/coordinator.

**Since.** In [0.8.0](../three-or-five.md) no node starts without a leading coordinator. Saved views, saved tokens and their tests are gone. A node takes tokens only from its own cluster's view.
