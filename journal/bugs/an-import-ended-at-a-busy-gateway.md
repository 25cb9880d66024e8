# An import ended when a small gateway was busy

**Found by** an independent test of the gateway's limits on memory.

**How it showed.** With a gateway of 200 MB and a token with default limits, `history import` ended half-way with a 429 that said to ask again shortly.

**Cause.** An import makes several large calls at once, and took any 429 for final.

**Fix.** Each of its calls is repeated after about a second, for up to two minutes.

**Test.** `TestAnImportWaitsForAGatewayThatIsBusy` in client.
