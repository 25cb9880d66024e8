# One reader shut all others out of history

Fixed. Late answers.

**How it showed.** Beside one token's four large requests, another's request for one bin waited 30 s and got 503.

**Cause.** A gateway has four turns at the store, and one token could have them all.

**Fix.** A token has one turn at a time. Four tokens could then still have them all, so there is a fifth, which lasts 2 s. A read that finds the four taken is tried once in that, and waits for a full turn only if it
needs more time or memory.

**Cost.** A token's requests for history run one after another. The brief turn may take a sixteenth more of the memory, and wastes up to 2 s of work on a long read. A long read, an import or a removal still gets 503 if no full turn comes
free within 30 s: the gateway is then at its capacity, and gives out turns in order of arrival.

**Test.** `TestOneTokenHasOneTurnAtTheStore`, `TestSeveralTokensLeaveATurnAtTheStoreToOthers` and `TestAReadThatFailsInTheBriefTurnGetsAFullOne` in internal/gateway/httpapi.
