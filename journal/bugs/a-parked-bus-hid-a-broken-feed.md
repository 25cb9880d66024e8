# A parked bus kept the lease of a broken feed

Wrong answer, left by [the lapse for skipped reports](a-source-that-sent-nothing-kept-its-lease.md).

**Found by** an independent test of that fix, on processes.

**How it showed.** A feed dropped its speeds and its vehicles' own times. Twenty buses drove on and were skipped, and one was parked. Answers showed a standstill with no mark.

**Cause.** A repeated position without a speed is read as 0, and any reading showed that the feed worked.

**Fix.** The lease also lapses after 10 skipped drives of vehicles that have given readings, and such a 0 does not end that count.

**Replaced in 0.10.0** by [a count of vehicles](a-partly-unreadable-source-kept-its-lease.md).

**Test.** `TestABridgeIsNotAtWorkWhileItSkipsOverATenthOfItsVehicles`.
