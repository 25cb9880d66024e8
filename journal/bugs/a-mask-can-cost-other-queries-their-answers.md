# A mask can cost other queries their answers

**Open.** Other.

**How it showed.** An independent test masked one group of five, and restarted the gateway. A query at the other end of the city had gaps for 19 of its 101 windows, where 0.8.0 had none. With both mergers cut off from the coordinators, such a query's live windows were gaps.

**Cause.** A gateway [drops the answers](a-cut-off-merger-defeated-a-mask.md) that were made without a mask and overlap it in time, whatever their area.

**Rejected.** To undo that would bring back a wrong answer. To go by the area alone would miss the slots that were lent to the masked group.

**Test.** `TestANewGatewayHasTheAnswersFromBeforeAnotherGroupsMask` in internal/gateway, which is expected to fail.
