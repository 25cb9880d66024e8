# A deleted query's history ignored the search, and its rows had no names

Fixed. A wrong answer.

**Found by** an independent test of an office's work with roads.

**How it showed.** `history streets --generation 1 --search` gave 26 rows for one segment, each with a blank first column.

**Cause.** A deleted query is in no list, so the command dropped the search, and had no label for a segment.

**Fix.** The rows have the segments' ids. `--search`, `--selector` and `--geometry` are refused with `--generation`.

**Tests.** `TestADeletedQuerysSegmentsAreNamedAndASearchIsRefused` in cmd/gridline.
