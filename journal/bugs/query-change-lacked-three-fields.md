# `gridline query change` could not change the patience, the name or the limit, though the documents said so

Fixed. Misleading output.

**How it showed.** The flags were unknown.

**Cause.** Only the API had those fields.

**Fix.** The command has `--patience`, `--name` and `--limit`.

**Cost.** None.

**Test.** `TestAPersonCanAskWatchAlertAndExport` in cmd/gridline.
