# Long labels of rules killed the gateways

**Found by** an independent test of limits under stress.

**How it showed.** A hundred rules with a label of 15,000 characters fired for 1,000 queries, and both gateways ran out of memory in 8 s.

**Cause.** Each of a post's 1,000 alerts repeats the labels, so a post took 90 MB.

**Fix.** A post ends at about 1 MB.

**Cost.** Each alert is encoded twice, once to measure it.

**Options.** A limit on labels would not cover the rules that are saved already.

**Test.** `TestLongLabelsMakeShortBatches`.
