# A coordinator with an old folder does not find the others that have moved

Open. No write is lost, but none may lead until that coordinator gets the new flags.

**Found by** the simulation of [changing the voters](../changing-the-voters.md).

**Cause.** A member learns addresses only from those that it asks, and asks at the addresses in its flags and on its disk.

**What could mend it.** The moved ones call it all the time, and could say where they are. A replaced machine that boots again calls too, so their word must be weighed by its generation. That was not tried.

**Test.** `TestAMemberWithAnOldDiskAndOldFlagsFindsThoseThatHaveMoved` in internal/coordinator/etcd/quorum is expected to fail.
