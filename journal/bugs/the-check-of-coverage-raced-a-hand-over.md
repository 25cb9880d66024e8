# The check of coverage took a hand-over for finished

**Fixed.** It was the check's mistake.

**How it showed.** `TestPromisesAreKeptThroughFaultsWithFiveCoordinators` failed once in `lose-two`: twelve `incomplete` answers covered 0.849, where the check allowed 0.789.

**Cause.** The check took a group for lost if two of its `members` were cut, once those all voted. But a station votes as soon as its epoch has a first second. The epoch before writes until then, for up to 4 s, and may have other members, which sealed seconds that the check called lost.
0.849 is that city without exactly one group. Draining a station, undoing that, delaying the coordinators' packets to another by a second, and cutting at once gave the same 0.849. The figure 0.789 itself was not repeated.

**Fix.** The fault waits until every group has been settled in one epoch for 5 s, and picks its victims from that status. The limits of the check are unchanged.

**An independent check.** With a merger that reports 0.01 too little, the mended check failed, and with the true one it passed. With 0.01 too much it failed in one run of two, and without the wait in one of one.
The check has always allowed a cell with lent slots to be either covered or not. As a run's first fault, the wait moves the cut into the first surge: the whole city's range was then 0.39 to 0.53, and without the wait one figure. Only queries away from the loans are then held exactly.
