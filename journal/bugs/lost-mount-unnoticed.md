# With the store's mount lost, bins and acknowledged imports went to the bare mount point

Partly fixed. Lost data.

**How it showed.** No status reported anything. When the mount returned, it hid what had been written.

**Cause.** An absent folder was taken for an empty store, and made anew.

**Fix.** A node that is given a folder leaves a mark in it, and notes that on its own disk. Without the mark the store fails: bins wait, imports and reads get 503, and the status says why. The default folder is marked too if it is a mount point or a link. A note that is damaged counts as none. A node without a note, which is a new one or one with an empty disk, waits for a mount that `/etc/fstab` lists at or above the folder. One that cannot write its note leaves one mark, and not another at each try. Once that is noted, a later store gets a new mark, so that a mount which returns over it is reported.

Still open: if the mount is made in another way, a node without a note cannot tell the bare mount point from a new store. If it starts while the mount is lost, it writes there and acknowledges imports, and reports the store only when the mount returns. The files are then hidden under the mount, from where they can be copied. Left to try: keep one mark for the whole cluster at the coordinators. That needs a new row, and a command that forgets the mark when a store is emptied or moved. It would not cover the first node of a cluster.

Also open: a lost mount goes unnoticed if the store began in the bare mount point, and was moved to the volume while the node ran, or the node could not write its note when it next started, or the store was copied there and the old files were left under the mount. So does another file system that gets the store's device and inode. So stop the nodes for a move, and leave no copy of `.nodes` behind. Left to try: compare the folder with the noted one at each call, and give a store that has moved a new mark.

Also open: the default folder gets no new mark while it is a plain one. So if its mount is lost and the note is removed, a mount that returns over it is not reported. Left to try: mark it whenever the process has seen a mark before.

**Cost.** A marked folder that was replaced on purpose, or emptied after its device's number had changed, is used again only when each node's note has been removed. [One that is only emptied](an-emptied-store-was-taken-for-a-lost-mount.md) needs nothing. Each call looks for the mark twice, or in a plain default folder reads `/etc/fstab` twice. A line there that is no longer wanted has to be removed before a new node uses a folder below it.

**Test.** `TestALostMountIsAFailureAndNotAnEmptyStore`, `TestANewNodeWaitsForAMountThatTheMachineExpects`, `TestAMarkThatCannotBeNotedIsNotLeftBehind`, `TestAMountThatReturnsOverANewStoreIsAFailure` and `TestADamagedNoteDoesNotFailTheStore` in internal/history/store; `TestTheDefaultFolderOfHistoryFailsWithoutTheMountThatItLinksTo` and `TestTheDiskOfAnyFolderOfHistoryCanBeWatched` in cmd/gridline. These in internal/history/store are expected to fail: `TestANodeThatFirstStartsWithoutTheMountLosesNothing`, `TestTheLossOfAVolumeThatTheStoreMovedToWhileANodeRanIsNoticed`, `TestTheLossOfAVolumeIsNoticedThoughTheMoveToItCouldNotBeNotedAtFirst`, `TestTheLossOfAVolumeThatTheStoreWasCopiedToIsNoticed`, `TestAMountThatReturnsOverANewDefaultFolderIsAFailure` and `TestAnotherFileSystemWithTheSameDeviceAndInodeIsNotTakenForTheStore`.
