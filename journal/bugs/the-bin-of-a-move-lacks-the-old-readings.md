# The bin in which senders move lacks the old cluster's readings

**Open.**

**Found by** the author of [the fix for overlaps](an-overlap-can-pass-for-empty.md), and confirmed by a review.

**It shows** if the new cluster already had the query, and the senders moved in the middle of a bin. After `restore`, history answers for that bin with the new cluster's readings alone. The restore counts the others, and exits with 1.

**The cause.** A bin that the heir has recorded with readings always stands.

**No fix was tried.** [The proof](clusters-that-overlap-keep-two-archives.md) covers readings of one second and place. It also covers a bin in the middle of an overlap without an archive: if senders fed both clusters, the new one's bin is right and must stay.
But where the archives, or the new cluster's idle seconds, show that no reading can be in both, the bin could be the sum, or at least `incomplete`.

**Test:** `TestTheBinOfAMoveHasBothClustersReadingsOrIsIncomplete`.
