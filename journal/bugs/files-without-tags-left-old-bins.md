# Files without tags or classes left those queries' old bins standing

Fixed. A wrong answer.

**Found by** an independent test of the clients and connectors.

**How it showed.** An hour was replaced with `--covers` by 1,800 rows without a tag. The tagged query still counted 7,200. With `--add`, it got no `without_tag` and no doubt.

**Cause.** A query that filters by a field which the files lack was left out of the import altogether.

**Fix.** It is left out only if it has no earlier import in that time.

**Test.** `TestFilesWithoutAClassReplaceTheBusesOfTheirTimeToo` in internal/importer.
