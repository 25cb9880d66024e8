# A query that was dated ahead had no windows until that time came

Fixed. Late answers.

**How it showed.** Version 0.3.0 [dated queries by the centre's clock](the-centres-clock-dated-queries.md). One that it dated an hour ahead kept that `first_end_ms` after an upgrade, and had neither answers nor gaps until then.

**Cause.** A query's first window is fixed when it is acknowledged.

**Fix.** The leader dates such a query again, as a change of it would. It must not do that to one which was made before all clocks stepped back, whose subscribers would get windows out of order.
So a row now says that the stations confirmed its date, and is then left alone. An older row is dated again only if it is over 10 s ahead both of the stations' time and of every second that they have sealed.

**Cost.** A query's row has a new field. The leader looks at every query twice a minute. As after any change, the query has a new generation, and its history still begins at its first date.

**Test.** `TestAQueryThatWasDatedAheadIsDatedAgain` and `TestAQueryThatWasMadeBeforeTheClocksWereSetBackKeepsItsDate` in internal/coordinator.
