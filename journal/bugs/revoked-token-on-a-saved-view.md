# A node that started from its saved view accepted a token that had been revoked while it was down

Fixed. Security.

**How it showed.** A gateway was down when a token was revoked, and started while no coordinator led. It accepted the token, although every other node refused
it.

**Cause.** Only stations asked others before they started from their disks, and not about tokens.

**Fix.** Every node that starts so asks the coordinators, which each keep a list in the file `tokens`, the gateways, the mergers and a sample of stations, and drops each token that a newer view lacks. It asks them all again every 5 s, since one may get a newer view
from a leader that this node cannot reach. A gateway that [waits for its name](a-gateway-on-an-old-copy-joins-late.md) gets the leader's view meanwhile. A gateway or merger saves what it has dropped. A station asks again after each restart.
In each round it also asks some of the other stations, until all have had their turn. So that a stolen one cannot make it refuse good tokens, with TLS the coordinators sign a list of the tokens, and a station must repeat that.

No fix exists for a node that reaches none that knows. Take two runs in which it stops, and starts again with the same disk among the same nodes. In one, the token was revoked meanwhile, and all that heard of it are down. The node reads
and receives the same in both, and in the other it must accept the token, since a city has to save readings without its coordinators. Acknowledging a revocation only once every node has it would not help: a disk may be an old copy.

If a node's saved view is from before the lists, or of a former authority, a stolen station of its sample can make it refuse good tokens until a coordinator leads. No fix exists for that either:
an honest station with a newer view of that kind has no signature to show, and sends the same bytes as the thief. To ignore both would let a revoked token work, which is worse.
To trust none of such a view's tokens would refuse the good ones at every such start, which is all that the thief can do. To demand two stations' word would ignore an honest one that alone knows.

**Cost.** Two new messages, every 5 s while a node runs from its saved view. Such a start takes up to 2 s longer if the cluster has tokens and one of those nodes is down. Among 400 stations, a lone one that knows
has its turn within about 4 minutes at a gateway, and 33 at a station. Each turn opens a connection that stays. With TLS, each change of tokens and each new leader sends every node the list, at about 9 bytes a token and a signature.

**Test.** `TestANodeOnASavedViewDropsTheTokensThatANewerViewLacks`, `TestANodeOnASavedViewHearsOfARevocationFromOneThatKnewNothingAtFirst` and `TestATokenThatWasDroppedStaysDroppedAfterARestart` in internal/platform/node, and
`TestACityRestartsWithoutCoordinatorsAndAnOldDiskRevivesNoToken` in cmd/gridline. Also `TestANodeOnASavedViewHearsOfARevocationFromAnyStationThatKnows`,
`TestANodeOnASavedViewHearsOfARevocationFromACoordinatorThatDoesNotLead` and `TestAStationsListOfTokensCountsOnlyIfACoordinatorHasSignedIt` in internal/platform/node, and
`TestStationsGetASignedListOfTheTokensWithEachChange` and `TestACoordinatorKnowsTheTokensBeforeItHasOpenedItsStore` in internal/coordinator. `TestANodeThatReachesNoNewerViewAcceptsNoTokenThatMayBeRevoked` and `TestAStolenStationTakesNoTokenAwayFromASavedViewThatHasNoSignedList` in internal/platform/node were expected to fail.

**Since.** In [0.8.0](../three-or-five.md) no node starts without a leading coordinator. Saved views, saved tokens and their tests are gone. `TestACityThatRestartsWaitsForItsCoordinatorsAndAnOldDiskRevivesNoToken` in cmd/gridline has the scenario.
