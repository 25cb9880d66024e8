# A cluster version

**The problem.** Every upgrade stopped all nodes, and had no way back. A month's budget at 99.9% is 43 minutes. Four things stood in the way: a connection demanded an equal version byte;
a folder and the coordinators' rows were marked with the new format on opening; many messages are coded by position; and an old coordinator drops a row's unknown fields when it writes the row again.

**Chosen.** One number in the cluster's row says what may be written. Each node's row has the range that its program knows. `finalize` raises the number if every listed node knows it.
The last two obstacles then vanish, since nothing new is written until no old program is left.

| option | why not |
|---|---|
| Each connection agrees on a version | It does nothing for rows and files, and frames are encoded once for many receivers. |
| Ranges in the greeting as well | Planned, and left out. An old process cannot get a view after `finalize`, and one that had a view was listed, which would have refused `finalize`. A superseded one is fenced by its incarnation. |
| Raise the version by itself once all nodes know it | The way back would end with the last restart, which is when a bad release begins to show. |
| Count only the nodes that are alive | A node that is cut off from the coordinators still saves readings with its peers, for up to `autonomy_s`. |
| A number for each format | Three numbers to compare for one decision. The folder's format and the cluster version are now the same number. The rows' format and the greeting's byte stay as they are, to keep out older releases. |

**Races.** A node can be rolled back, and its join be queued, while `finalize` is committed. So a node also checks the version itself, before its view has it. It marks its folder at the same point,
since a station opens its logs before it hears a leader. The store's head states the version of its commit's rows, one commit after the raise. At first it was written with the raise.
But the head is a commit's first row, so a commit that broke off would have locked out the old program while the status still showed the old version.

A coordinator's folder is not marked at a raise, so a release that changes etcd's own files must mark it. We first thought that the leader's refusal, or the head's, was enough for an old coordinator.
The independent check showed otherwise: the old program could not read the cluster's row, took its own folder for that of no cluster, and advised emptying a folder. On two coordinators, that advice loses the store.
It now stops when the row in its own log is unreadable or states a newer version. A mark would have missed a coordinator that copies its log from a peer.

**The test** builds a next release by an overlay on the sources, so the product has no code for it. In that release every message and row, the epochs' version and one file change.
It rolls eleven nodes forward, back, forward in the opposite order, finalizes, tries the old program, and rolls once more, under checked load. The first run passed, in 218 s with the build, on a busy machine.
That release changes no byte of a frame or a log: it shows only that every group hands over to a new epoch.
