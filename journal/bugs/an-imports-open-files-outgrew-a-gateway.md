# An import's open files outgrew a small gateway

Fixed. It could crash a gateway.

**How it showed.** In an independent test, two imports each added one bus's day to 300 exact districts that had 1.7 million readings. The gateway had a limit of 256 MB, and peaked at 260 MB.

**Cause.** [Loading stops](small-import-killed-a-gateway.md) when the stored bins outgrow the request's turn. But the first bin comes only once a row group of every file that the batch meets has been decoded, and those were not counted.
With 150 files, a batch that was allowed 16 MB held 308 MB. The command [now sends four batches at once](../adding-to-large-bins.md), which made it matter sooner.

**Fix.** A batch's open files count against its turn, as an answer's do. It gets 413, and the command halves it.

**On real processes** it made little difference, since the collector fills the limit either way. With the fix the same gateway peaked at 253 MB, and at 282 MB once it also compacted, which no turn bounds. About 45 MB of each figure is the program's file.
No control group enforced the limit, so no gateway was seen to die. That is one run each, on a crowded machine.

**Test.** `TestManyImportsToOneDayTakeLittleMemory`.
