# An empty file of history was taken for a failing store, so missed bins were never made again

Fixed. Lost data.

**How it showed.** Beside a file of length 0, reads got 503, and the bins of an outage of the mergers stayed missing.

**Cause.** Any error of a read counted as the store's, also at an offset that the file itself had made up. A failed check opens no remake. The check also read only a file's keys, and so took a bin with damaged weights for present.

**Fix.** A part that lies outside its file is damage, and the store is not asked for it. The check verifies whole row groups.

**Cost.** None.

**Test.** `TestTheBinsOfAShortOrDamagedFileCountAsMissing` in internal/history.
