# A stolen grantor can make two members that restart give up their log

Open. Security.

**How it showed.** In an independent review, and then in the simulation. A station outside a group claims a commit index that the log never reached. When two members next restart together they believe it, and the group gets a new log. The seconds whose frames were not yet on a disk are `incomplete` for good. No answer is wrong.

**Cause.** One witness's word is enough to show that [disks are old copies](old-copies-beside-nodes-that-knew-better.md), and an index cannot be checked.

**Fix.** None yet. Asking for a second word would give wrong answers with no thief at all, whenever one grantor alone knows better. What is left to try is to have the log's leader sign the index, so that a witness can withhold one but not invent one.

**Cost.** None so far.

**Test.** `TestAStolenGrantorCannotMakeARestartEndInANewLog` in internal/lab/sim is expected to fail.
