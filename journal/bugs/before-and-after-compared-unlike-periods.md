# Before and after compared unlike periods

**Found by** independent tests of the page and of an office's work.

**How it showed.** Identical weeks were "faster" and "slower": by steps that set Saturday against Tuesday or the rush hour against noon, for a morning against whole days with `--hours`, and for a week that had not ended against one that began on another weekday. Unchanged traffic was 40 km/h "faster" while the buses' late readings were not due.

**Cause.** The command and the page each had their own list of special cases, which went by the lengths of the periods. Neither looked at which hours were selected, or at `final`.

**Fix.** One rule, in `cmd/internal/change` and `web/page/history/verdict.js`, which share a table of cases. Two periods are alike if their selected time has the same mix of hours and of kinds of day, to within a tenth. Both must be final. An open period is cut like the other only if that cuts both on one weekday, or on their first day. Steps must begin on the same weekday and at the same time.

**Cost.** In a city with later graces, a comparison that reaches into the last grace has figures but no verdict. One hour against the next has none either.

**Rejected.** Demanding exactly the same mix: no two months could be compared. A route at the gateway for verdicts: one copy of the rule, but a new part of the API. Cutting both periods back to what is final: it would silently drop an hour or more of what was asked for.

**Test.** `TestTheCasesThatThePageSharesGetTheirVerdicts`, `TestOnlyStepsThatAreAlikeAreCompared`, `TestAPeriodThatLacksDataGetsNoVerdict`, `TestAPeriodThatHasNotEndedIsCutLikeTheOther`, `TestThePageGivesVerdictsOnlyOnLikePeriodsThatHaveCome`.
