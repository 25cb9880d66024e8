# ID tokens of another client, or with an unverified address, were accepted

**Found by** an independent test of the guards, by reading the code. It was then shown on a running cluster.

**How it showed.** A mock provider's ID token gave a session although its `azp` named another client, or its `email_verified` was `"False"`.

**Cause.** The library checks only that the client is among the audiences. And only the exact text `false` counted as unverified.

**Fix.** An `azp` must be the client's id, and an `email_verified` must be true. Either may be absent: requiring them would lock out the providers that never send them.

**Test.** `TestOnlyAGoodIDTokenOfThisAttemptGivesItsGroupsRights`.
