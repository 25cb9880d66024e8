# Every station replaced a file for each change of a query, which took cores that readings needed

Fixed. Late answers.

**How it showed.** In `bench --profile resends --node-cores 12`, with four changes of queries a second, a profile showed 52 s of the stations' CPU time in writing the witnesses' files, against 114 s in all their rounds.
In `bench --profile city --attack overload --attack-queries 2000` on 32 cores, 2,000 registrations and deletions made some answers take 3 to 4 s in two runs of three, and 1,575 readings late in the third. Every request succeeded.

**Cause.** Since [the witnesses record how far the log has got](two-old-coordinator-disks.md), each of a user's changes has every station write its record. That made a new file, synced it, renamed it and synced the folder.

**Fix.** A witness appends its records, and replaces the file only at its first write, after an error, or at 64 KiB.
With 100 stations at a light load on four cores, the same burst then made no answer or reading late. It has not been repeated with 400.

**Cost.** The first version let [a damaged file yield an earlier record](a-damaged-witness-went-back.md). The runs above were made before that was fixed, with one sync for each change in place of two.

**Test.** None asserts the saving. `TestAWitnessKeepsItsLastGrantThroughACutAtAnyStepOfAnAppend` in internal/platform/node checks that appends last.
