# A part of a Delta table was imported with its deleted rows

Fixed. Wrong answer.

**How it showed.** An independent test with inputs like those of public bug reports imported one partition. History had 600 readings at 5 m/s for 400 at 18.

**Cause.** The table's log was looked for only below the path. Copies with different speeds were reported as plain repeats.

**Fix.** It is looked for above the path too, as are Iceberg's and Hudi's. Repeats with another speed are reported as such.

**Cost.** A file that has been exported into a table's folder must be moved out.

**Rejected.** Reading the log, which would be a feature.

**Test.** `TestNoPartOfAVersionedTableIsRead` in internal/readfile.
