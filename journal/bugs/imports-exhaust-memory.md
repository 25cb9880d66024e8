# Many imports to one day killed the mergers and the gateways, again at each restart

Fixed. Crash.

**How it showed.** One token made a thousand imports of empty bins. Both mergers died at the next check of the store, and each gateway at a read of that day or at its compaction. A limit of 500 files for each token still let them pass their memory limits, and did nothing for a store that had the files.

**Cause.** All the files that cover a generation were open at once, each with a decoded row group of about 1 MB that no budget counted.

**Fix.** Mergers read one file at a time, and skip row groups that have only imports. Compaction has at most 32 files open. A reader keeps only the bins that it wants, and its open files count against the request's memory.

**Cost.** A day with many files takes two or three compactions. Until then a request for many of its queries can get 422. A gateway with little memory reads on fewer cores.

**Test.** `TestManyImportsToOneDayTakeLittleMemory` in internal/history.
