# A query that was dated ahead had no windows until that time came

**A limit,** which costs only time. The tests that were expected to fail are replaced, as the last paragraph says.

**It was open** for a query that was also changed ahead. Late answers.

**How it showed.** Version 0.3.0 [dated queries by the centre's clock](the-centres-clock-dated-queries.md). One that it dated an hour ahead kept that `first_end_ms` after an upgrade, and had neither answers nor gaps until then.

**Cause.** A query's first window is fixed when it is acknowledged.

**Fix.** The leader dates such a query again, as a change of it would. It must not do that to one which was made before all clocks stepped back, whose subscribers would get windows out of order.
So a row now says that the stations confirmed its date, and is then left alone. An older row is dated again only if it is over 10 s ahead both of the stations' time and of every second that they have sealed, and only while their seals are current.
It then counts as registered at the new date, as does one that its owner changed after the clocks were put right. An independent review found that its history otherwise began at the old one, and that a subscriber which resumed after a later change got a gap for windows that it had read.

A query whose *change* was dated ahead is left alone. Its subscribers have had a gap up to that date, and dating it again, which was tried, sent them the same windows a second time.
If it was also made ahead, the windows before its first date have neither an answer nor a gap. No node knows which subscribers have had the later gap, so any notice could reach them out of order.
That was tried on a gateway, with a new generation whose gap reaches back to the present. Subscribers that stayed got nothing more. One that had had the gap of seconds 3540 to 3600, and resumed from its offset, then got one from second 11. Without the change it gets the same gap again.
No fix exists that keeps the order: such a subscriber has been told of a later window, and its offset is the same as that of one which has not. Nor can the query be refused, since it has been acknowledged, with a `first_end_ms` that is after all these windows.
Deleting it and making it again ends the wait. We also tried having the leader do that. It gives the id windows before a gap that it has had, which `TestAQueryThatWasBothMadeAndChangedAheadKeepsItsDateUntilItIsMadeAgain` refuses, so that is left to the owner.

An independent review accepts this for a subscriber that has had the later gap: it can have either the order or the earlier windows. For one that has not, it rests on the offsets that have been given out, which do not tell the two apart.

**Cost.** A query's row has a new field. The leader looks at every query twice a minute. As after any change, the query has a new generation. Its `created_ms` becomes the new date. So does that of a query which is changed while the clocks have been set back to before it was made.

**Test.** `TestAQueryThatWasDatedAheadIsDatedAgain`, `TestAQueryThatWasMadeBeforeTheClocksWereSetBackKeepsItsDate`, `TestTheHistoryOfAQueryThatIsDatedAgainBeginsAtItsNewDate`, `TestAQueryIsNotDatedAgainBeforeWindowsThatAChangeHasMadeAGap` and `TestNoQueryIsDatedAgainWhileNoSealShowsHowFarTheTimeHadCome` in internal/coordinator; `TestAQueryThatIsDatedAgainHasEachWindowOnceForEverySubscriber` and `TestAQueryThatWasMadeAheadAndChangedOnTimeRepeatsNoWindowAfterAnotherChange` in internal/gateway.
`TestAQueryThatWasBothMadeAndChangedAheadKeepsItsDateUntilItIsMadeAgain` in internal/coordinator shows what holds of the rest, and `TestAQueryThatWasBothMadeAndChangedAheadHasWindowsMeanwhile` beside it is expected to fail.

[What became of the earlier tests](../ported-tests.md).

**How it ended.** `TestAQueryThatWasBothMadeAndChangedAheadKeepsItsDateUntilItIsMadeAgain` holds the way out.
