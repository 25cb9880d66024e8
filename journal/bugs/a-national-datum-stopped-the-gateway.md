# A national datum stopped the gateway

Fixed in 0.11.0, and caused by [the check of a map's `crs`](shapefile-lost-limits.md). No release had it.

**Found by** an independent test of the changes to maps.

**How it showed.** A cluster whose streets file a GIS had saved in GDA2020 started under 0.10.0, and not after the upgrade.

**Cause.** The check knew only ETRS89 and NAD83 as near enough to WGS 84.

**Fix.** It knows the other widely used modern datums too. A file with any other `crs` must be saved in WGS 84 before the upgrade.

**Test.** `TestAMapInAModernNationalDatumIsRead` in internal/streets.
