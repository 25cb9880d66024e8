# One address could stop all sign-ins

**Found by** an independent review of the documented limits.

**How it showed.** While six connections with no token sent false sign-ins, four of four people at another address got 429.

**Cause.** All requests shared one rate.

**Fix.** Behind that rate is a reserve, of which an address gets a small part. A plain limit for each address would have slowed an office behind one proxy. The cost: a flood from many addresses can send the provider twice as many requests as before. [A flood through the staff's own proxy](a-flood-through-a-proxy-stops-sign-ins.md) still keeps them out.

**Test.** `TestAFloodLeavesRoomForOtherAddresses`, `TestAFloodFromManyAddressesIsBoundedInStepsAndMemory`.
