# A store of history that was emptied was taken for a lost mount, and got no more bins

Fixed. Lost data.

**How it showed.** In the check of the promises, in two runs of two. After the folder's contents were deleted, no bin was written or made again until an operator removed each node's note. Bins that waited for longer than the retention would have been lost.

**Cause.** [The fix for a lost mount](lost-mount-unnoticed.md) brought it: the mark was deleted with everything else.

**Fix.** A node's note also has the folder's device and inode. If the mark is missing from that very folder, the node puts it back. A bare mount point is another folder.

**Cost.** None.

**Test.** `TestAFolderThatIsEmptiedInPlaceIsUsedAgainWithNoOperator` in internal/history/store.
