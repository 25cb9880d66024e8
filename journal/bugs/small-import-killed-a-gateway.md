# Adding a file of 288 rows killed a gateway

Fixed. Crash.

**How it showed.** An independent test of limits and stress added one bus's day to 300 exact districts that had a busy day imported.

**Cause.** A batch loaded every stored bin that it might add to, and was bounded only by its own size.

**Fix.** Loading stops at the memory of the request's turn at the store, with 413. The command then halves the batch, by queries and then by bins.

**Cost.** Such a batch is sent a few times before it fits.

**Rejected.** Writing one batch in pieces at the gateway: after a conflict with another import, a batch must be withdrawn whole.

**Test.** `TestABatchThatMeetsMoreStoredBinsThanFitTheGatewayIsSentInPieces` in internal/importer.
