# One reader shut all others out of history

Fixed. Late answers.

**How it showed.** Beside one token's four large requests, another's request for one bin waited 30 s and got 503.

**Cause.** A gateway has four turns at the store, and one token could have them all.

**Fix.** A token has one turn at a time.

**Cost.** A token's requests for history run one after another. Four tokens together can still take all the turns.

**Test.** `TestOneTokenHasOneTurnAtTheStore` in internal/gateway/httpapi.
