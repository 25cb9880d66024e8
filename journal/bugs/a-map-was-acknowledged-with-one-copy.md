# A map was acknowledged with one copy

Fixed in 0.11.0. A store that was lost just after a put took the only copy of the map.

**Found by** a review of what [the earlier fix](a-map-had-one-copy.md) had left.

**Cause.** Nodes copied a map to their folders only once the view listed it, which is after the reply.

**Fix.** The gateway writes the map to its own folder too, before it asks the coordinators. A node keeps a copy that no network lists for 15 minutes, since its put may be under way.
After a change a node looks again in 5 s, and then ever less often, so an emptied store soon has the map back.

**Cost.** A put needs the gateway's disk. A merger that has no copy yet still waits for the store, and gives gaps on the new map meanwhile.

**Tests.** `TestAMapHasASecondCopyWhenItsPutIsAcknowledged` in internal/gateway/httpapi, and `TestAMapOutlastsTheLossOfEitherCopy` in internal/history/networkfiles.
