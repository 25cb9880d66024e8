# A request that had been given up arrived late, and brought back a revoked token and a deleted query

Fixed. Security.

**How it showed.** A gateway could not reach the leader for 9 s while a token and a query were made. Its retries succeeded, and the user removed both. The
kernel still retransmitted the first tries, and 20 s later both were back, the token with its old secret.

**Cause.** A request is idempotent only until somebody undoes it, and the leader carried one out however old it was.

**Fix.** A try that is given up resets its connection, so the kernel drops it. That does not cover a packet or a proxy that is slow, so each request also states
a revision that its gateway had seen before it. If the row has been removed or changed since, the leader does nothing and says so. Only a caller that still
waits then asks again.

**Cost.** New fields in the coordinators' API. A creation just after a deletion through another gateway can take a second round trip.

**Test.** `TestATryThatArrivesAfterItsEffectWasUndoneChangesNothing` in internal/coordinator; `TestATryThatIsGivenUpIsResetSoThatItCannotArriveLater` and
`TestACallSaysWhatItHasSeenAndAsksAgainIfThatIsStale` in internal/model/control.
