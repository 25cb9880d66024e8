# Cars were routed against one-way streets, and through bus gates and bollards

Fixed. A wrong answer.

**Found by** two independent tests, of an office's work and of real extracts.

**How it showed.** A query for cars got 2,000 m and 149 s, where the legal route had 2,600 m and 308 s.

**Cause.** A street was open in a direction if cars or buses could take it, since both must be matched. The tags of nodes were not read.

**Fix.** A street has the property `closed`, which lists the metres that cars, trucks or buses may not drive in each direction. It comes from the hierarchy of access keys, their directions, the exceptions to `oneway`, and barriers. The search for a route stops there.

Cutting the street at each gate would have been simpler, but would have given unchanged roads new ids. A flag for the whole stretch would have closed the junctions before the gate too.

**Tests.** `TestAStreetSaysWhoMayNotDriveItAndKeepsItsID` and `TestABarrierClosesItsRoad` in internal/streets/osm, and `TestARouteGoesOnlyWhereItsVehiclesMay` in internal/roads/travel.

**Cost.** A map that was made earlier has no closures until its extract is read and put again. They are part of the map's version, so a cluster takes them only from cluster version 10 on. Conditional tags are not read.
