# While one group's seals were late, no bin was written

Fixed. Lost data.

**How it showed.** Two clocks of a group were 8 s behind. Every live window was `ok`, but the bins that outlasted the retention meanwhile were lost for good.

**Cause.** A bin was given up 5 s after its end, whatever the query's patience, and no remake opened unless the second of 3 s ago was complete.

**Fix.** A bin waits as long as the query's own windows do. A query whose live seconds are incomplete gets one remake at a time, once a missing bin is a quarter of the retention old.

**Cost.** In an outage longer than that, each query that it touches holds one remake: up to five minutes of panes, within the merger's budget.

**Test.** `TestBinsAreWrittenWhileAGroupsSealsAreLate` in internal/merger.
