# The audit log left out what changed in a large query

Fixed.

**How it showed.** An independent test of rights and limits changed the limit of a district of 3,000 vertices. The entry had no detail.

**Cause.** The leader does not parse a request of over 64 kB, and nearly all of that is the area.

**Fix.** No change alters the area, so it is cut out before the rest is parsed.

**Rejected.** Having the gateway send the differences, which needs a field in the protocol.

**Test.** `TestTheChangesOfAQueryWithADetailedAreaAreListed`.
