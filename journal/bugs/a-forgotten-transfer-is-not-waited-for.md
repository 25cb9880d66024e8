# A new log may claim slots that a destination still has, if the coordinators have lost the transfer

Partly fixed. Wrong answer.

**How it showed.** By reading, in an independent review, and then in tests. The coordinators' store is put back to before a home's first transfer to some group, and the home then needs a new log. That log does not wait for the destination. If the destination has not heard of this, it saves readings in slots that the home's frames claim, and complete answers lack them.

**Cause.** A new log asks only the destinations in its row. A lost row came back only from its own stations, a merger, a gateway, or two stations that agreed, since [one may have been stolen](stolen-station-joins-transfers.md).

**Fix.** With TLS the coordinators sign each row's destinations, and one station can give them back. Without TLS its word is enough.

It stays open when no node that knows of the transfer reaches the coordinators: the destination is cut off with most of its grantors, and all on this side are old copies or new.
No node on this side can mend that. Each has the same disk, and gets the same messages, as in a run in which there never was a transfer and those beyond the cut are dead. In that run the home must save again.
So the destination must stop by itself, and the home must wait until it has. That is a lease, and any fix is one.

A lease from the home was tried: a destination gave its slots back after 7 s without a reply from the home's log, and every new log began 7 s later. That passed the test below. But every new log must wait, whether or not it had transfers, so a group with a dead member no longer saved again within 15 s: `TestThePromisesHoldWhileAMemberIsDead` failed, as did five tests of new logs in internal/station. That shows the cost of one lease, and does not prove that none will do.
What is left to try is to wait only until 7 s after the start of the home's members, since one that has forgotten a transfer has restarted. That would delay every start of a whole group, and would not help if the home's former processes run beyond the cut too.

**Cost.** With TLS, about 550 bytes in the row of each group that has ever transferred slots. Rows have a new field.

**Test.** `TestOneStationGivesBackTheDestinationsOfAnyGroupIfTheyAreSigned` in internal/coordinator. `TestANewLogClaimsNoSlotsThatACutOffDestinationHasByAForgottenTransfer` in internal/station is expected to fail.
