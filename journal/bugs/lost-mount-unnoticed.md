# With the store's mount lost, bins and acknowledged imports went to the bare mount point

Fixed. Lost data.

**How it showed.** No status reported anything. When the mount returned, it hid what had been written.

**Cause.** An absent folder was taken for an empty store, and made anew. A mark for each node was not enough: a new node had none to look for, and a folder that the store
had been moved or copied out of still passed for it.

**Fix.** A folder is the store only if it has both the node's mark and the cluster's, which the coordinators keep. Otherwise bins wait, imports and reads get 503, and the status
says why. A node that finds the store in a folder that is new to it makes a new mark, which no earlier copy has, and a gateway's new mark becomes the cluster's. Nodes look at each call,
and each second. [A folder that was only emptied](an-emptied-store-was-taken-for-a-lost-mount.md) gets its marks back, and a new one. The default folder is marked once some node finds it to be a mount point or a link.

The store is still begun in whatever folder is at its path when a cluster first starts, unless `/etc/fstab` lists an absent mount for it. No node can do otherwise: an empty folder that is meant
to be the store, and one over which somebody means to mount another, are the same to every call, and a cluster must start with the first. The mount is reported when it comes, and nothing is written to it.
The same goes for a copy that a move left behind, until a gateway and a leader have recorded the move: to a node that missed it, nothing has changed. An independent review found that the
mount then hid that node's files with no report. So each process also makes a mark before it first writes, which a copy that was taken while it was stopped lacks.
A mount that brings a copy with the newest marks cannot be told from a backup that is restored on purpose, and has only the files that were copied.

**Cost.** One record at the coordinators. Each call looks for both marks before and after, and a node leaves one more empty file whenever it starts and writes, or the folder's device changes. A store that was replaced on purpose, or emptied
while it got another device, needs each node's note removed and the cluster's mark made. Machines that were each given a folder of their own, which never worked, now report it.

**Test.** In internal/history/store: `TestALostMountIsAFailureAndNotAnEmptyStore`, `TestANodeThatFirstStartsWithoutTheMountLosesNothing`, `TestNodesThatMissedAMoveDoNotUseWhatItLeftUnderTheMount`,
`TestTheLossOfAVolumeThatTheStoreMovedToWhileANodeRanIsNoticed`, `TestTheLossOfAVolumeIsNoticedThoughTheMoveToItCouldNotBeNotedAtFirst`, `TestTheLossOfAVolumeThatTheStoreWasCopiedToIsNoticed`,
`TestAVolumeThatHidesWhatWasWrittenDuringTheMoveToItIsAFailure`, `TestAVolumeThatHidesWhatWasWrittenToACopyLeftUnderItIsAFailure`,
`TestAMountThatReturnsOverANewDefaultFolderIsAFailure`, `TestAnotherFileSystemWithTheSameDeviceAndInodeIsNotTakenForTheStore` and
`TestANewNodeWaitsForAMountThatTheMachineExpects`. In cmd/gridline: `TestANewMergerWithoutTheMountIsHeldBackByTheMarkThatAGatewayRecorded` and `TestTheDefaultFolderOfHistoryFailsWithoutTheMountThatItLinksTo`.
