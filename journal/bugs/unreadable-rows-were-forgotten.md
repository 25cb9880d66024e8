# Later imports misjudged an earlier one's unreadable rows

Fixed. Wrong answer.

**How it showed.** An independent test of the fixes to imports and memory added buses to cars that had an unreadable hour. It passed for an observed, empty road in the archive, in a newer query, if the rows had no positions, or if both fleets had first come together. A corrected day among later days stayed half observed, and a file was refused as meeting unreadable rows where there had only been repeats.

**Cause.** A part did not say how many unreadable rows it had, so that was guessed from its having no fingerprints.

**Fix.** The manifest has the number. The archive and the queries that are made from it count those rows as lacking, and another query that missed them lacks the bin. `--add` keeps a part of which the files have only the readable rows. Files that meet over two unreadable bins need `--covers` or `--add`.

**Cost.** A new field in a part. An older part counts as one row at most.

**Rejected.** Never replacing a part with `--add`: headings and classes could then not be corrected.

**Test.** `TestAddingOneOfTwoFleetsAgainKeepsTheOthersUnreadableRows` and the tests beside it in internal/importer.
