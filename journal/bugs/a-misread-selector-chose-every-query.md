# A misread selector chose every query

Fixed.

**How it showed.** An independent test with inputs like those of public bug reports ran `query rm -l "team!='roads'"`, which deleted every query. An independent test of rights and limits made a rule whose selector cleared the screen of whoever ran `alert list`.

**Cause.** Alertmanager's lenient parser takes all that follows the operator for the value: single quotes, a second condition, control characters. No query has such a value, so `!=` matches all.

**Fix.** A selector is refused unless each value can mean only itself. An empty value needs its double quotes, since it is usually an unset variable. After `!=` and `!~`, so does all but a single word. A saved rule is read as it was, and `alert list` escapes its control characters.

**Cost.** `district!=Old Town` and `team=` need quotes. A backup that has a rule with such a selector needs that edit before the rule can be restored into another cluster.

**Rejected.** Reading single quotes as Prometheus does: a saved rule would silently have changed its meaning, and the other forms would still have needed refusing.

**Test.** `TestWhatPrometheusReadsOtherwiseIsNotTakenForAValue`, `TestASavedRuleKeepsASelectorThatWouldBeRefused`.
