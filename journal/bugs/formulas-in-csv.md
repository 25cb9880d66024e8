# An id such as `=1+1` was written to CSV as it is

Fixed. Security.

**How it showed.** `/v1/export` and the commands wrote it unchanged, so one token's id could run in another's spreadsheet.

**Cause.** Only the page guarded against formulas.

**Fix.** Such a cell gets an apostrophe, which `gridline export --resume` takes off again.

**Cost.** Programs that read such an id from CSV see the apostrophe. Parquet is unchanged.

**Test.** `TestCSVHasNoFormulasAndItsIDsAreReadBackAsTheyWere` in internal/gateway/export.
