# A node that started from its saved view accepted a token that had been revoked while it was down

Partly fixed. Security.

**How it showed.** A gateway was down when a token was revoked, and started while no coordinator led. It accepted the token, although every other node refused
it.

**Cause.** Only stations asked others before they started from their disks, and not about tokens.

**Fix.** Every node that starts so asks the gateways, the mergers and a sample of stations, and drops each token that a newer view lacks. It asks them all again every 5 s, since one may get a newer view
from a leader that this node cannot reach. A gateway that [waits for its name](a-gateway-on-an-old-copy-joins-late.md) gets the leader's view meanwhile. A gateway or merger saves what it has dropped. A station asks again after each restart.

No fix exists for a node that reaches none that knows. Take two runs in which it stops, and starts again with the same disk among the same nodes. In one, the token was revoked meanwhile, and all that heard of it are down. The node reads
and receives the same in both, and in the other it must accept the token, since a city has to save readings without its coordinators. Acknowledging a revocation only once every node has it would not help: a disk may be an old copy.

Still open between the two: the only nodes within reach that know may be stations outside the sample, or a coordinator without a majority. Asking all stations would let any stolen one make every such node refuse good tokens, and would
take a connection between every two. Left to try: have a coordinator that does not lead answer from its own copy of the store.

**Cost.** Two new messages, every 5 s while a node runs from its saved view. Such a start takes up to 2 s longer if the cluster has tokens and one of those nodes is down. A stolen station can make such a node
refuse good tokens until a coordinator leads.

**Test.** `TestANodeOnASavedViewDropsTheTokensThatANewerViewLacks`, `TestANodeOnASavedViewHearsOfARevocationFromOneThatKnewNothingAtFirst` and `TestATokenThatWasDroppedStaysDroppedAfterARestart` in internal/platform/node, and
`TestACityRestartsWithoutCoordinatorsAndAnOldDiskRevivesNoToken` in cmd/gridline. `TestANodeThatReachesNoNewerViewAcceptsNoTokenThatMayBeRevoked` and
`TestANodeOnASavedViewHearsOfARevocationFromAnyStationThatKnows` in internal/platform/node are expected to fail.
