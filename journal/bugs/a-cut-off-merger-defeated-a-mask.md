# A merger that was cut off from the coordinators defeated a mask

Fixed. A wrong answer.

**How it showed.** An independent test of the operator's tools masked a group while one merger could not reach the coordinators. All 57 live windows that needed those seconds were `ok`.

**Cause.** Only mergers applied masks to live answers, and a gateway prefers a complete answer to an incomplete one.

**Fix.** Each batch of answers says how many changes of masks its merger knew of. If the gateway knows of more, it drops the complete answers whose windows overlap any mask.
Dropping whole batches was rejected: a gateway that starts would lose every replayed answer from before the mask.

**Cost.** A new field between nodes. A gateway does not know which groups a query needs. So any window that overlaps a mask is a gap if only uninformed batches answer it: when both mergers of a pair are cut off, or in a replay from before the mask. A gateway that is itself cut off still knows of no mask.

**Test.** `TestAMaskHoldsWhileAMergerIsCutOffFromTheCoordinators` in internal/lab/sim; `TestAMergerThatHasNotHeardOfAMaskIsBelievedOnlyAboutOtherSeconds` in internal/gateway.
