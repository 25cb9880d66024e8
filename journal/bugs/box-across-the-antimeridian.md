# A `--box` across the 180th meridian was taken for the rest of the globe

Fixed. Wrong answer.

**How it showed.** `--box=179.99,S,-179.99,N` gave `empty`, with readings saved there.

**Cause.** The corners were made into a polygon in whatever order they came.

**Fix.** A box whose west is east of its east, or whose south is north of its north, is refused.

**Cost.** None.

**Test.** `TestABoxAcrossTheAntimeridianIsRefused` in cmd/gridline.
