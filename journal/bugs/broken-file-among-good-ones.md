# A broken file was believed if it lay among good ones

Fixed. Wrong answer.

**How it showed.** An independent test of an office's work put one file with speeds of 0, headings of 0 or times without seconds into a folder. Alone it was refused, and in the folder it was stored as true.

**Cause.** The checks ran over all rows together.

**Fix.** They also run for each file, on the ways of its first vehicles, up to 100,000 rows. The refusal names the file.

**Cost.** Each such sample is sorted.

**Rejected.** Checks by day, which would miss the file of one vehicle or one hour.

**Test.** `TestABrokenFileAmongGoodOnesIsRefusedByName` in internal/importer.
