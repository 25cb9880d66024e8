# One flipped bit in a file of history gave wrong numbers, or killed every node that read it

Fixed. Wrong answer.

**How it showed.** A bit that turned one column's offset into another's gave `ok` with a mean of 0, or an error of 0. A bit that turned zstd into lz4 made mergers and gateways run out of memory, again at each restart.

**Cause.** Parquet has checksums only of the pages' data. The footer and the pages' headers went to the library unchecked.

**Fix.** A file has checksums of its footer and of each row group, which are compared before anything is decoded. They lie before the footer, where other readers do not look. In a file of an earlier version, the footer must have the one layout that the writer makes, and the pages must add up to it.

**Cost.** 32 bytes a file, and 8 for each further row group; earlier versions can read the new files. Mergers read whole row groups where they read three columns. Old files are proved only against single flipped bits of one sample, and in one with several row groups a flipped statistic can hide a group, whose steps are then `incomplete` without a line in the log.

**Test.** `TestNoFlippedBitGivesAWrongNumberFailsTheStoreOrExhaustsMemory`, `TestAColumnIsNotReadFromAnothersPages` and `TestFilesWithoutChecksumsStayReadable` in internal/history.
