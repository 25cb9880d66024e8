# A store of history that was emptied was taken for a lost mount, and got no more bins

Fixed. Lost data.

**How it showed.** In the check of the promises, in two runs of two. After the folder's contents were deleted, no bin was written or made again until an operator removed each node's note. Bins that waited for longer than the retention would have been lost.

**Cause.** [The fix for a lost mount](lost-mount-unnoticed.md) brought it: the mark was deleted with everything else.

**Fix.** A node's note also has the folder's device, inode and time of birth. If marks that it has seen are missing from that very folder, the node puts them back. A bare mount point is another folder, even if the store began there: a node notes each folder to which the store moves.

**Cost.** A folder that is removed and made again is another folder, and so is one with files at its top that are not the store's. Those need an operator.

**Test.** `TestAFolderThatIsEmptiedInPlaceIsUsedAgainWithNoOperator` and `TestTheFolderThatAStoreWasMovedOutOfIsNotTakenForItEmptied` in internal/history/store.
