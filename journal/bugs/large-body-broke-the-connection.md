# A body over a token's limit got a broken connection in place of 413

Fixed.

**How it showed.** An independent test of limits and stress sent 17 MB from a client that writes before it reads.

**Cause.** That refusal came before the draining of bodies was set up.

**Fix.** It is sent at once, and the body is then drained at the token's rate, for up to 30 s.

**Cost.** A body that takes longer than that still has its connection closed.

**Rejected.** Draining at full speed, which would let a token pass its `bytes_in_per_s`.

**Test.** `TestABodyOverATokensLimitIsRefusedAtOnceAndCanStillBeWritten` in internal/platform/access.
