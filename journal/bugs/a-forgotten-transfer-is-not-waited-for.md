# A new log may claim slots that a destination still has, if the coordinators have lost the transfer

Partly fixed. Wrong answer.

**How it showed.** By reading, in an independent review, and then in tests. The coordinators' store is put back to before a home's first transfer to some group, and the home then needs a new log. That log does not wait for the destination. If the destination has not heard of this, it saves readings in slots that the home's frames claim, and complete answers lack them.

**Cause.** A new log asks only the destinations in its row. A lost row came back only from its own stations, a merger, a gateway, or two stations that agreed, since [one may have been stolen](stolen-station-joins-transfers.md).

**Fix.** With TLS the coordinators sign each row's destinations, and one station can give them back. Without TLS its word is enough.

It stays open when no node that knows of the transfer reaches the coordinators: the destination is cut off with most of its grantors, and all on this side are old copies or new. The coordinators cannot tell that from a dead group that never had any slots, for which no new log may wait.
What is left to try is a lease from the home: a destination would save readings only while it hears from the log that gave it the slots, and a new log would wait for that to run out. Transferred slots would then take no readings while their home has no leader. That has not been tried in code.

**Cost.** With TLS, about 550 bytes in the row of each group that has ever transferred slots. Rows have a new field.

**Test.** `TestOneStationGivesBackTheDestinationsOfAnyGroupIfTheyAreSigned` in internal/coordinator. `TestANewLogClaimsNoSlotsThatACutOffDestinationHasByAForgottenTransfer` in internal/station is expected to fail.
