# A collection's shared settings killed a gateway

**Found by** a tester who took every route to its limits.

**How it showed.** Four default tokens each sent four collections of 10,000 boxes with long labels, and a gateway of 2 GB ran out of memory. Imports of empty bins took one to 1,080 MB.

**Cause.** A request reserved three times its body. But each query of a collection has its own copy of the shared settings, and `{}` decodes into a whole struct. Amounts under 64 kB were also never added up.

**Fix.** `compileWithinLimits` reserves for each query that it makes, for all its callers. `register` measures every decoded body and reserves that before the next is decoded, and an import reserves its bins. Small amounts add up. A collection that would not fit alone gets 413. Six tokens' collections now peak at 306 MB, and their imports at 564 MB.

An import whose bins were two million zeros then still killed a gateway of 700 MB while it was decoded, since only objects counted against the limit on values. Such items are now refused first, and nulls count (`TestNoBinsAreMadeOfMillionsOfOtherValues`).

Stopping at the token's `query_cost` was not built: it would mend only this route, and not for a token with a higher limit.

**Cost.** Large requests at the same time get 429 sooner.

**Test.** `TestWhatIsMadeOfAShortBodyCountsAgainstTheGatewaysMemory` and `TestACollectionWhoseQueriesCouldNeverFitIsRefused` in internal/gateway/httpapi.
