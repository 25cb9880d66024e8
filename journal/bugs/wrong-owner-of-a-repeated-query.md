# A token that repeated another's query was told that it was the owner

Fixed. Misleading output.

**How it showed.** The reply to an unchanged PUT by a second token named that token as `owner`.

**Cause.** The reply was made from the request, and the leader's result has no owner.

**Fix.** For a query that was there already, the gateway takes the owner from its view.

**Cost.** A repeated PUT waits for the view to catch up.

**Test.** `TestRepeatingAnothersQueryNamesItsRealOwner` in internal/gateway/httpapi.
