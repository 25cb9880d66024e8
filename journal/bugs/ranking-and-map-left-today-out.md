# Ranking and Map left today out

**Found by** an independent test of the page.

**How it showed.** With a longer period before, both left out today though the caption named it, and refused today alone. A long period before also hid the table behind "too many points", and the chart laid Friday under Monday and dropped days without a word.

**Cause.** Both views took their figures from the comparison, which is cut short. The table waited for its chart, which matched days by their number.

**Fix.** They ask for the whole period when the comparison is cut or impossible. The table stands alone. The chart matches weekdays if the period before has a whole week, and says what else it did.

**Cost.** One more request when a comparison is cut.

**Test.** `TestThePageGivesVerdictsOnlyOnLikePeriodsThatHaveCome`.
