# A gateway and a merger that are both cut off defeat a mask

**Open.** A wrong answer.

**How it showed.** An independent test cut one merger and one gateway off from the coordinators, and masked a group. That gateway went on saying `ok` of the windows that needed the masked seconds, although it heard the other merger.

**Cause.** A gateway [filters answers](a-cut-off-merger-defeated-a-mask.md) only by the masks in its own view.

**Not tried.** The other merger's batches show that there is a newer mask, but not its seconds. They could carry those. Without them the gateway would have to drop all of the first merger's answers, also once the second is lost.

**Test.** `TestAMaskHoldsAtAGatewayThatHearsOfItFromOneMergerAlone` in internal/gateway, which is expected to fail.
