# GeoParquet stated Polygon for shapes with heights

Fixed. A wrong answer.

**Found by** a test with inputs like those of public bug reports.

**How it showed.** An area whose positions had heights was written as a Polygon Z, and the file stated Polygon.

**Cause.** The shape was encoded as it was registered.

**Fix.** The heights are dropped, as the query does.

**Tests.** `TestAShapeInATableHasNoHeights` in cmd/gridline.
