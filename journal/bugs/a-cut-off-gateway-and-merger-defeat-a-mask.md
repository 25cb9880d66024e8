# A gateway and a merger that are both cut off defeat a mask

Fixed. A wrong answer.

**How it showed.** An independent test cut one merger and one gateway off from the coordinators, and masked a group. That gateway went on saying `ok` of the windows that needed the masked seconds, although it heard the other merger.

**Cause.** A gateway [filtered answers](a-cut-off-merger-defeated-a-mask.md) only by the masks in its own view.

**Fix.** Each batch also carries the seconds that are masked in any group. A gateway whose view is older applies those to live answers, history and the archive, in all areas.

**Cost.** Up to 32 spans in each batch. Beyond that the oldest are joined, so such a gateway hides too much until it hears the coordinators. One that hears of a mask from nobody cannot apply it.

**Test.** `TestAMaskHoldsAtAGatewayThatHearsOfItFromOneMergerAlone`.
