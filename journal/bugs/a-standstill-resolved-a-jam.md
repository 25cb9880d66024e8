# A jam alert on a query by distance was resolved when all traffic stood still

Fixed. Wrong answer.

**How it showed.** The webhook got `resolved`, and the state was `no_traffic`, while the answer had a count of 5.

**Cause.** By distance, vehicles that stand still weigh nothing, so the answer is `empty` with a count. Rules took every `empty` for an empty road.

**Fix.** A rule takes such a window to have the value 0. It keeps a jam alert firing, and can raise one.

**Cost.** None.

**Test.** `TestRulesFireOnlyOnWhatIsCertain` in internal/gateway/alert.
