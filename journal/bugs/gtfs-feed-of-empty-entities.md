# A feed of empty entities ran the GTFS bridge out of memory

Fixed. Crash.

**How it showed.** A compressed reply of 31 kB held 16 million empty entities, and took the bridge beyond 1 GB.

**Cause.** The whole feed was decoded at once, at over a hundred bytes for each entity of two.

**Fix.** Entities are decoded one at a time, and one of over 256 KiB is skipped as `bad_entity`.

**Cost.** None.

**Test.** `TestAFeedOfEmptyEntitiesTakesLittleMemory` in internal/gtfs.
