# A stolen grantor could make two members that restart give up their log

Fixed. Security.

**How it showed.** In an independent review, and then in the simulation. A station outside a group claimed a commit index that the log never reached. When two members next restarted together they believed it, and the group got a new log. The seconds whose frames were not yet on a disk were `incomplete` for good. No answer was wrong.

**Cause.** One witness's word is enough to show that [disks are old copies](old-copies-beside-nodes-that-knew-better.md), and an index could not be checked. Asking for a second word would give wrong answers with no thief at all, whenever one grantor alone knows better.

**Fix.** With TLS, a leader signs the notes that it sends to grantors, and a member ignores a station's note unless another node has signed it. So a witness can withhold an index, but not invent one. Nor can it invent a seal, in a note with no index, which would make the seconds of an outage void. Notes are kept only in memory, so none is left from before they were signed. While no coordinator led, a thief had [another way](stolen-station-inflates-a-saved-view.md).

**Cost.** With TLS, one signature a second for each log, and about 550 bytes a second to each grantor, while the coordinators do not answer.

**Test.** `TestAStolenGrantorCannotMakeARestartEndInANewLog` in internal/lab/sim, and `TestAWitnessCanInventNeitherAnIndexNorASeal` in internal/platform/node.
