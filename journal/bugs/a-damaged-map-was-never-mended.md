# A damaged map in the store was never mended

Fixed in 0.11.0.

**Found by** an independent test of the operator's tools, which changed one byte of an earlier map in the store.

**How it showed.** Every request for history that touched that map's bins got 503, although both mergers and both gateways had sound copies.

**Cause.** History read maps only from the store. Nodes copied a file where it was absent, and looked at neither copy, so they would also spread a damaged one.

**Fix.** A gateway reads every map from its own folder first. Nodes compare their copies with the store's every five minutes, and replace the one that does not decode. No node takes a damaged copy. If all copies are lost, only that map's bins are missing.

**Cost.** Each merger and gateway reads up to 16 MB of the store's maps in each round, or one larger map. So of many large maps a damaged one may take several rounds, and a node that starts empty waits for that.

**Tests.** `TestAMapOutlastsTheLossOfEitherCopy` in internal/history/networkfiles, and `TestAnOldMapThatIsDamagedInTheStoreIsReadFromTheGatewaysFolderOrElseCostsOnlyItsBins` in internal/gateway/httpapi.
