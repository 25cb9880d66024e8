# A stream of columns stated no area

Fixed. Other.

**Found by** a comparison of the documents with the promise that every answer states its area.

**How it showed.** Answers in the Arrow format, and so in `WatchOptions.Columns` and `watch_frames`, had none.

**Cause.** It was left out to save bytes.

**Fix.** The stream has `area_digest` and `area_bbox` at its end, and both clients pass them on. The benchmark's checker no longer excuses them.

**Cost.** In `BenchmarkStreets`, whose areas are all random, a compressed answer takes 93 bytes in place of 42, and about half as long again to write and read.

**Rejected.** Stating the area only in a query's first row would keep a batch from standing by itself.

**Test.** `TestAnswersOfEveryStatusComeBackAsTheyWere` in internal/model/columns, and columns_test.go in internal/gateway/httpapi.
