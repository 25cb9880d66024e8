# Replacing alert rules killed all gateways at once

Fixed. Crash.

**How it showed.** One token kept replacing eight rules with long labels. Both gateways ran out of memory after about 2,850 replacements, in 40 s.

**Cause.** The monitor of a deleted or replaced rule stayed for a minute at every gateway, with its record and labels, and counted against nothing.

**Fix.** It ends as soon as it has no resolution to send. Those that remain are limited to as many as the token may have rules, and to 5,000 in all. Large rules of all tokens, present or gone, share 32 MB.

**Cost.** A token whose webhook is down can be refused new rules for up to a minute after it has deleted 200 that were firing. One token can use up the room for rules above about 1 kB.

**Test.** `TestADeletedRuleWithNothingToSendIsFreedAtOnce`, `TestDeletedRulesThatCannotSendTheirResolutionsAreLimited` and `TestTheLargeRulesOfAllTokensShareOneLimit` in internal/gateway/httpapi.
