# The check of coverage took a hand-over for finished

**Fixed.** It was the check's mistake.

**How it showed.** `TestPromisesAreKeptThroughFaultsWithFiveCoordinators` failed once in `lose-two`: twelve `incomplete` answers covered 0.849, where the check allowed 0.789.

**Cause.** The check took a group for lost if two of its `members` were cut, once those all voted. But a station votes as soon as its epoch has a first second. The epoch before writes until then, for up to 4 s, and may have other members, which sealed seconds that the check called lost.
0.849 is that city without exactly one group. Draining a station, undoing that, delaying the coordinators' packets to another by a second, and cutting at once gave the same 0.849. The figure 0.789 itself was not repeated.

**Fix.** The fault waits until every group has been settled in one epoch for 5 s, and picks its victims from that status. The limits of the check are unchanged.
