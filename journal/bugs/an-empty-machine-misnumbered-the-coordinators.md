# A machine with an empty disk misnumbered the coordinators

**Found by** an independent test of the fix for [coordinators that were named by their places](coordinators-were-named-by-their-places.md). 0.10.0 has it too.

**How it showed.** The first of five coordinators was removed, and the flags were updated. A machine that then lost its disk, or whose folder 0.10.0 had made, never joined again. Its station waited "for a coordinator to lead" while one led. Its coordinator took a running neighbour's name, and said that a peer "does not admit the same processes".

**Cause.** The names were lost with the disk, and were made from the places again. A node hung up on a coordinator with an unexpected name. Coordinators, by contrast, took whoever answered at a URL for the peer that they expected there, and so could count one member twice.

**Fix.** Stations, mergers and gateways take a coordinator's word for its name, which with TLS its certificate proves. Coordinators count no member under another's name, and `/healthz` says who runs in whose place, and to state the names.

**Cost.** A coordinator with an empty folder must still be given the names, once a host has left the list. Its launcher would have to ask the others, and has no certificate before it knows the name.

**Test.** `TestANodeFindsACoordinatorThatItsFlagsGiveAnotherName` in internal/platform/process, and `TestAMemberWithAMisnumberedListHearsNobodyAndSaysWhy` in internal/coordinator/etcd.
