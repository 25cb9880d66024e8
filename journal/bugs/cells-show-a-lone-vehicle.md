# `/v1/cells` showed a lone vehicle to a token that cannot ask

Fixed. Security.

**How it showed.** The only query said `withheld`, while `/v1/cells` gave a token that may only read the one vehicle's cell as it moved, and its exact speed.

**Cause.** The route had no least count.

**Fix.** A token that may not manage is shown only cells with at least 10 readings in their three seconds. One that may can ask about any area anyway.

**Cost.** Such a token's map leaves the quietest cells blank. A vehicle that reports more than three times a second still shows alone.

**Test.** `TestOnlyATokenThatMayAskIsShownTheCellOfALoneVehicle` in internal/gateway/httpapi.
