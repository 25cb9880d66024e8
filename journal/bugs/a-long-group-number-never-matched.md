# A long group number never matched

**Found by** an independent test of the connections to outside services.

**How it showed.** A member of group 20481234 got 403, as being "only in 2.0481234e+07".

**Cause.** Numbers in claims passed through `float64`.

**Fix.** They keep their text, in the ID token and from UserInfo. A claim that is one number is one group. Printing the float in full would still have confused numbers above 2^53.

**Test.** `TestOnlyAGoodIDTokenOfThisAttemptGivesItsGroupsRights`.
