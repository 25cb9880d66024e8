# The GTFS bridge took entity ids for vehicles, so reports counted twice and speeds were made up

Fixed. Wrong answer.

**How it showed.** A feed without vehicle ids or plates numbered its entities afresh each time. Two reports, polled twice, became four readings, and with `--derive-speed` two standing buses were given 33 m/s.

**Cause.** The bridge fell back on the entity's id, which is unique only within one message.

**Fix.** Such a report is identified by its label, time and position. No speed is derived for it, since nothing ties it to an earlier one: labels need not be unique either.

**Cost.** A feed that has neither vehicle ids, plates nor speeds gives no readings. Where a feed has no ids or plates, an old and a new bridge must not run together, as they name its vehicles differently.

**Test.** `TestAReportWithoutAVehicleIDIsOneReadingWhereverTheFeedListsIt` and `TestNoSpeedIsDerivedForAVehicleThatCannotBeFollowed` in internal/gtfs.
