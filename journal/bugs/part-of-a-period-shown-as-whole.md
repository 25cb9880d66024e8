# The page gave the figure of a sliver of a period as the whole period's, called it exact, and gave a verdict

Fixed. Wrong answer.

**How it showed.** Two days with identical traffic, of which one lacked its morning jam, gave "+36.0 exact, Faster". Charts, heat maps, the map, phones and the comparison's file said nothing of missing data. `history compare --partial` gave verdicts too.

**Cause.** The page always asks for partial answers, and only one column of one table looked at `observed`.

**Fix.** Every figure carries `observed`, and says it wherever it is written. A figure of a part is never "exact" or "sure". If over a thousandth of a period is missing, there is no verdict and no colour, and a chart draws a ring apart from its line. That thousandth lets a week survive a restart; the share is still said. In the Live tab a place is grey if over a tenth of its window is missing, as for alerts, and its chart is hatched. What is "usual" needs one week's worth of the four.

**Cost.** Fewer verdicts and colours. The comparison's file has two more columns.

**Test.** `TestThePageSaysWhereHistoryIsMissingAndGivesNoVerdictOnIt` and `TestAPeriodThatLacksDataGetsNoVerdict` in cmd/gridline.
