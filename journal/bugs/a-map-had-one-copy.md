# A network's map had one copy

Fixed, before any release. An acknowledged map could be lost, and with it all answers of its queries.

**Found by** an independent check on real processes, which emptied the store of history and then restarted the mergers and gateways one at a time.

**How it showed.** Every window of the network's query was a gap, until the map was put again. The mergers never became healthy, and `GET /v1/networks/city/map` was 503.
The manual says that an emptied store needs nothing, and that an absent one delays no live answer. Nodes that restarted while the store was only away gave gaps too.

**Cause.** The map's file was only in the store. All four nodes had the map in memory, but none wrote it back.

| option | |
|---|---|
| Write it back from memory | Mends the emptied store, but not a restart while the store is away, nor versions that only history needs. |
| Put it in the coordinators' store | A million segments are too large for a row of etcd. |
| **Copy the file to each merger's and gateway's folder** | Chosen. A node loads its own copy first. When it starts, when a version comes, and every five minutes, it copies the file to the place that lacks it. |

**What is left.** A node that starts with an empty folder while the store is away waits for the store. A version that was put just before the store went [had no other copy](a-map-was-acknowledged-with-one-copy.md) until 0.11.0.

**Tests.** `TestAMapOutlastsTheLossOfEitherCopy` in internal/history/networkfiles, and `TestANetworkIsAnsweredAfterItsStoreIsEmptiedAndAllHaveRestarted` in cmd/gridline.
