# Every station replaced a file for each change of a query, which took cores that readings needed

Partly fixed. Late answers.

**How it showed.** In `bench --profile resends --node-cores 12`, with four changes of queries a second, a profile showed 52 s of the stations' CPU time in writing the witnesses' files, against 114 s in all their rounds.
In `bench --profile city --attack overload --attack-queries 2000` on 32 cores, 2,000 registrations and deletions made some answers take 3 to 4 s in two runs of three, and 1,575 readings late in the third. Every request succeeded.

**Cause.** Since [the witnesses record how far the log has got](two-old-coordinator-disks.md), each of a user's changes has every station write its record. That made a new file, synced it, renamed it and synced the folder.

**Fix.** A witness appends its records, and replaces the file only at its first write, after an error, or at 64 KiB.
With 100 stations at a light load on four cores, the same burst then made no answer or reading late.
With 400 stations on one disk, no reading was late in three runs. But in one of them a few answers took up to 3.1 s, against at most 1.5 s in three runs of 0.4.0. That was not traced.

**Cost.** The first version let [a damaged file yield an earlier record](a-damaged-witness-went-back.md). The run with 100 stations was made before that was fixed, with one sync for each change in place of two.
With 400, the run with the burst takes 14 to 15 cores against 6 to 7 in 0.4.0, and the first 5,000 queries are all being answered after 12 to 15 s against 3.

**Test.** None asserts the saving, or shows the late answers, which need that benchmark. `TestAWitnessKeepsItsLastGrantThroughACutAtAnyStepOfAnAppend` in internal/platform/node checks that appends last.
