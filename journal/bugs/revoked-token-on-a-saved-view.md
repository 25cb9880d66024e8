# A node that started from its saved view accepted a token that had been revoked while it was down

Partly fixed. Security.

**How it showed.** A gateway was down when a token was revoked, and started while no coordinator led. It accepted the token, although every other node refused
it.

**Cause.** Only stations asked others before they started from their disks, and not about tokens.

**Fix.** Every node that starts so asks the gateways, the mergers and a sample of stations, and drops each token that a newer view lacks. It goes on asking
those that have not replied. A node that reaches no newer view cannot know of the revocation, like one that is cut off, and the tokens must go on working
without coordinators.
That case stays open: such a node sees just the same whether or not a token was revoked, so it could only refuse them all. A gateway or merger saves what it has
dropped. A station asks again after each restart.

**Cost.** Two new messages. Such a start takes up to 2 s longer if the cluster has tokens and one of those nodes is down. A stolen station can make such a node
refuse good tokens until a coordinator leads.

**Test.** `TestANodeOnASavedViewDropsTheTokensThatANewerViewLacks` in internal/platform/node. `TestACityRestartsWithoutCoordinatorsAndAnOldDiskRevivesNoToken`
in cmd/gridline used to wait for the revoked token to work. It now demands that it is refused before the coordinators return, and that another token works.
`TestATokenThatWasDroppedStaysDroppedAfterARestart` in internal/platform/node; `TestANodeThatReachesNoNewerViewAcceptsNoTokenThatMayBeRevoked`, there too, is
expected to fail.
