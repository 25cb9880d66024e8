# One reader shut all others out of history

Partly fixed. Late answers.

**How it showed.** Beside one token's four large requests, another's request for one bin waited 30 s and got 503.

**Cause.** A gateway has four turns at the store, and one token could have them all.

**Fix.** A token has one turn at a time.

Still open: four tokens whose requests each take over 30 s can have all the turns, and a fifth then gets 503. More turns would only move the number, and each takes a share of the memory. Left to try: have a long request give up its turn between days.

**Cost.** A token's requests for history run one after another.

**Test.** `TestOneTokenHasOneTurnAtTheStore` in internal/gateway/httpapi. `TestSeveralTokensLeaveATurnAtTheStoreToOthers` is expected to fail.
