# Fitting a road of many laps kept cores busy after its caller had gone

Fixed.

**How it showed.** An independent test of limits and stress sent a line of 60,000 vertices that goes round in laps. Several cores were still busy 25 s after its token was revoked.

**Cause.** Simplifying such a line took quadratic time, outside the token's share of a core.

**Fix.** Below a depth of 64 a line is halved. Fitting counts against the token's share, and stops at the next road when the caller has gone.

**Cost.** A token fits one request at a time, with a quarter of a core.

**Rejected.** Refusing by the token's `vertices`: a road with more may fit once it is simplified.

**Test.** `TestALineOfManyLapsIsNotCopiedOnceForEachVertex` in internal/streets.
