# Results that had been fetched kept their token's large requests out

Fixed. Other, from an earlier fix; in no release.

**How it showed.** An independent test of the fixes to imports and memory fetched three long jobs without deleting them. The token's requests for history then got 429, each saying to ask again shortly.

**Cause.** A result holds its memory for ten minutes, and only a refused question made it give way.

**Fix.** Any refusal for memory does.

**Cost.** One request is still refused.

**Rejected.** Freeing a result at its first fetch, which would lose it if that reply broke off.

**Test.** `TestAResultThatHasBeenFetchedGivesWayToAnyRequest` in internal/gateway/httpapi.
