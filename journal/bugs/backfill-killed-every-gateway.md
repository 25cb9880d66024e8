# A backfill of exact queries killed every gateway, and again at each restart

Fixed. Crash.

**How it showed.** An independent test of limits and stress registered 330 exact districts with a day of backfill. Both gateways of 2 GB died in turn, and so did one that was started again.

**Cause.** A round was bounded by rows, whatever a row weighed. Mending had the same bound.

**Fix.** Both take their memory from the budget of requests, and count only as many queries and hours at a time as fit if every row has all the speeds that its epsilon allows. Finished rows are written when they fill the other half.

**Cost.** Many exact queries take more passes over the archive, even if their roads are quiet. The smallest piece is an hour of one query.

**Rejected.** Measuring a round while it runs, and halving it: by then the memory has been taken. Waiting for the budget: slow readers could then stop all backfills.

**Test.** `TestOldBinsAreMadeInPiecesThatFitTheMemory` in internal/history/ask.
