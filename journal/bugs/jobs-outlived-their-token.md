# Jobs outlived their token, and went to the next of its name

Fixed. Security.

**How it showed.** An independent test of limits and stress revoked a token with 16 running jobs. They kept all the gateway's places, and a lesser token of the same name read an administrator's result.

**Cause.** A job knew only its token's name.

**Fix.** It is removed when its token is revoked or expires.

**Cost.** None.

**Rejected.** Comparing the tokens' digests: that would leave the places taken.

**Test.** `TestAJobHoldsTheMemoryOfItsAnswersAndEndsWithItsToken` in internal/gateway/httpapi.
