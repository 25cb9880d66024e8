# A rule told a usual speed that the privacy floor withholds

Fixed. Security.

**Found by** an independent test of the guards of 0.10.0.

**How it showed.** With a floor of 100, an hour of 25 readings was `withheld` in a token's history, and its rule's webhook got `usual_mps: 41.77`.

**Cause.** Each reader of history had to apply the floor itself, and the reader of usual speeds did not.

**Fix.** The store of history applies the floor to every answer, and each turn at the store sets it from the caller. A rule reads on behalf of its owner. Saving the maker's right with the rule would have changed a format, and left the rules of 0.10.0 unbound.

**Cost.** A rule is bound by the floor while its owner has no token that may administer, as after a person's session has ended.

**Tests.** `TestARuleHasNoUsualSpeedThatTheFloorWithholdsFromItsOwner`.
