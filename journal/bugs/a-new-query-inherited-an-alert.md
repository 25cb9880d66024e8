# A query that was made again inherited an alert

**Found by** an independent test of mergers and gateways.

**How it showed.** A query was deleted and at once registered on another road. Its alert went on, and a rule with a hold of 30 s fired after 9 s.

**Cause.** A rule's state went by the query's id alone.

**Fix.** The state has the query's first generation. Another one resolves its alerts with a reason, and starts afresh.

**Options.** Looking for deleted queries more often only narrows the race.

**Test.** `TestAQueryThatIsMadeAgainInheritsNoAlertAndNoHoldTime`.
