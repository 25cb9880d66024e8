# Python could not give a GeometryCollection as an area

Fixed.

**How it showed.** In an independent test. The API takes a collection of polygons or of lines, but Python's calls were refused.

**Cause.** The package sent only a geometry's type and coordinates, and a collection has members instead.

**Fix.** It sends the members. A row's `width_m` also holds for a collection of lines.

**Test.** `test_a_geometry_collection_is_an_area_or_a_road` in python/tests/test_cluster.py.
