# An import kept an old archive's readings out without a word

**Found by** an independent test of the fixes to history and the archive.

**It showed** when a file of 20 readings was imported into a new cluster before the restore. The old archive had 1,980 of that time. The restore adopted none of them, and ended with status 0, after which the manual allows removing the only copy. 0.8.0 did the same.

**The cause.** Adoption took any file of its own for a copy from an earlier restore.

**The fix.** Recorded readings under this cluster's imports are counted as left out, with the reason `imported`. The status is 1, and the command says to keep the old folder.

**It costs** a reading of the old cluster's imported bins for each day. The archive still answers from the import, as it was told to, so restore before importing.

**Rejected:** replacing the import. It may hold readings that the old cluster never had.

**Test:** `TestReadingsThatAnImportKeepsOutAreCounted`.
