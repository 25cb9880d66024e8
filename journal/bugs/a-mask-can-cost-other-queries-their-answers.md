# A mask can cost other queries their answers

Fixed. Other.

**How it showed.** An independent test masked one group of five, and restarted the gateway. A query at the other end of the city had gaps for 19 of its 101 windows, where 0.8.0 had none. With both mergers cut off from the coordinators, such a query's live windows were gaps.

**Cause.** A gateway [dropped the answers](a-cut-off-merger-defeated-a-mask.md) that were made without a mask and overlap it in time, whatever their area.

**Fix.** It drops only those whose area touches the masked group's home, or a home that has ever lent it slots. The view lists those already.

**Rejected.** To undo the filter would bring back a wrong answer. To go by the group's own cells alone would miss the slots that were lent to it.

**Cost.** A gateway finds the cells of such a query once. A home that lent at another time than the masked one still has the gaps.

**Tests.** `TestANewGatewayHasTheAnswersFromBeforeAnotherGroupsMask` and `TestAMaskHoldsForTheCellsOfAHomeThatHasLentToItsGroup`.
