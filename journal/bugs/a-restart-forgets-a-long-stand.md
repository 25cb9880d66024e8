# A Kafka source that started did not know the heading of a vehicle that had stood for long

**Found by** the author of [the fix for restarts](a-source-forgot-headings.md).

**How it showed.** A vehicle last gave a heading over two minutes, and over 64 MiB of its partition, before the source began. It was saved without one until it moved, or as facing north if it gave 0.

**Cause.** The source keeps nothing on disk, and looked back only so far.

**Fix.** The vehicles that stood all through that first look are sought further back, in steps that double. The search for one ends where it last gave a heading, where it did not stand for two minutes, or where the topic begins.
It keeps only the ends of each stand, and takes readings in any order. Only those vehicles' readings wait for it. One that has crept over 20 m without a heading gets the bearing of that whole way.
A feed in which twenty vehicles drive and none gives a heading is taken to have none, and is not searched.

An independent test found that the search at first ended at any reading of 1.5 m/s or more, also one with no heading. A bus whose receiver dropped the heading at 2 m/s was then saved without one. Such readings are now passed over.

**Cost.** A vehicle that has reported from a car park for a day makes a source read a day of its partitions at each start. That vehicle [misses the earlier graces](standing-vehicles-miss-the-first-grace.md) meanwhile, and the group's lag shows it.

**Rejected.** A file of headings does not move with a partition. A note beside each offset holds 4 KB, and a new group has none.

**Removed in 0.10.0,** with its tests. Such a vehicle now [has no heading until it moves](../headings.md#after-a-restart), if a look back of a second does not find one, and answers say so.
