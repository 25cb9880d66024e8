# A store of history that was emptied was taken for a lost mount, and got no more bins

Fixed. Lost data.

**How it showed.** In the check of the promises, in two runs of two. After the folder's contents were deleted, no bin was written or made again until an operator removed each node's note. Bins that waited for longer than the retention would have been lost.

**Cause.** [The fix for a lost mount](lost-mount-unnoticed.md) brought it: the mark was deleted with everything else.

**Fix.** A node's note also has the folder's device and inode. If the mark is missing from that very folder, the node puts it back. A bare mount point is another folder. An independent review found that it is not, if the store began there and was moved to a volume that is mounted over it: the loss of that mount went unnoticed. So a node that starts and finds its mark in another folder notes that one.

**Cost.** A store that is moved in that way while nodes run looks emptied, and they mark the folder that it left. So does another file system that gets the same device and inode. [A lost mount then goes unnoticed](lost-mount-unnoticed.md).

**Test.** `TestAFolderThatIsEmptiedInPlaceIsUsedAgainWithNoOperator` and `TestTheFolderThatAStoreWasMovedOutOfIsNotTakenForItEmptied` in internal/history/store.
