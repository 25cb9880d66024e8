# Remembered names kept machines from starting

**Found by** an independent test of the fix for [coordinators that were named by their places](coordinators-were-named-by-their-places.md), which caused it.

**How it showed.** Two coordinators were replaced in turn, the second by the first one's repaired host, and the flags were updated as the manual says. A station's machine then exited at its next start with "two hosts would run coordinator-0". 0.10.0 started. A new host at the end of a list from which another had gone did the same. After a power cut, no such machine would have come back.

**Cause.** Machines need no restart when the coordinators change, so what one remembers can be several changes old. A list that did not fit it was refused.

**Fix.** The machine warns, and starts with the list that it remembers. That is merely outdated, and its nodes learn the rest from the coordinators. It still refuses if that would add or keep a coordinator of its own against the new list.
A better guess was not chosen: `x,a,c` after `a,b,c` needs the places, and `b,c,d,e,y` after `a,b,c,d,e` needs the hosts.

**Test.** `TestAMachineStartsWithItsFormerListIfTheNewOneHidesTheNames` in internal/cluster.
