# All users of a machine could read the archive

**Found by** an independent test of the guards, by reading the code. It was then shown on a running cluster.

**How it showed.** The archive's files, which hold positions, had mode 644. Only a folder above them, such as that of `up`, kept other users out.

**Cause.** A store in a folder made every file with the default mode.

**Fix.** Files below `_archive` give other users no rights. History keeps its mode, since analysts read it. So do the folders, since a program that lists all of history would fail at a closed one. The cost: whoever reads or backs up the archive must be in the node's group. Files that exist keep their mode, which the operator may have chosen, so closing them is a step of the upgrade.

**Test.** `TestOtherUsersCanReadHistoryButNotTheArchive`.
