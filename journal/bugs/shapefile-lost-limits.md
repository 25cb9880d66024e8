# A map that had been a shapefile silently lost limits

Fixed. A wrong answer.

**Found by** a test with inputs like those of public bug reports.

**How it showed.** After a round trip, no two-way street had a limit in its other direction, or for trucks. A file in another datum was taken for WGS 84.

**Cause.** A shapefile cuts the names of properties to ten letters, and unknown properties and `crs` were ignored.

**Fix.** The cut names are read, and a `crs` that is not within a metre or two of WGS 84 is refused.

**Tests.** `TestAMapThatHasBeenAShapefileLosesNothing` in internal/streets.
