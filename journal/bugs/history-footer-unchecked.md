# One flipped bit in a file of history gave wrong numbers, or killed every node that read it

Fixed. Wrong answer.

**How it showed.** A bit that turned one column's offset into another's gave `ok` with a mean of 0, or an error of 0. A bit that turned zstd into lz4 made mergers and gateways run out of memory, again at each restart.

**Cause.** Parquet has checksums only of the pages' data. The footer and the pages' headers went to the library unchecked.

**Fix.** A file has checksums of its footer and of each row group, which are compared before anything is decoded. They lie before the footer, where other readers do not look. In a file of an earlier version, the footer must have the one layout that the writer makes, and the pages must add up to it. Its row groups are chosen by their neighbours' statistics, since one of a group's own that was wrong could hide it, and so bring back an import that it had replaced.

**Cost.** 32 bytes a file, and 8 for each further row group; earlier versions can read the new files. Mergers read whole row groups where they read three columns. Old files cannot be given the same certainty: they are proved only against single flipped bits, and a read of one may take a row group more.

**Test.** `TestNoFlippedBitGivesAWrongNumberFailsTheStoreOrExhaustsMemory`, `TestAColumnIsNotReadFromAnothersPages`, `TestAWrongStatisticInAFileWithoutChecksumsHidesNoBin` and `TestFilesWithoutChecksumsStayReadable` in internal/history.
