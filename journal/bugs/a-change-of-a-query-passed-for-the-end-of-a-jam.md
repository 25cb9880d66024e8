# A change of a query passed for the end of a jam

**Found by** an independent test of mergers and gateways.

**How it showed.** A query lost the percentile or threshold of a rule with a selector, or its limit. The webhook got a resolution with no reason, while all traffic still did 2 m/s.

**Cause.** Only two of the ways in which an episode can end had a reason.

**Fix.** Each step of a rule's state carries the reason for whatever it resolves.

**Options.** Refusing such a change would let one rule with a selector freeze the limits of every street.

**Test.** `TestAChangeOfAQueryThatEndsAnAlertSaysSo`.
