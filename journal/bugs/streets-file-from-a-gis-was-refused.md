# A streets file that a GIS had saved was refused, and `up` did not start

Fixed. Misleading output.

**How it showed.** "features[0] has no id of its own", after a round trip through a GeoPackage or GeoPandas.

**Cause.** Those move each id among the properties, and write true as 1.0.

**Fix.** Both forms are read.

**Cost.** None.

**Test.** `TestAStreetsFileThatAGISHasSavedIsRead` in internal/streets.
