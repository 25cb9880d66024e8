# Coordinators whose store had gone back went on, unless a running witness called

**A limit,** by the proof below. The tests that were expected to fail are replaced, as the last paragraph says.

**It was open** while the nodes that know better are down. Lost data: queries, rules, tokens and revocations.

**How it showed.** A review found it in what [an earlier fix](a-store-that-had-gone-back-ran-ahead.md) left. It takes an old copy of one coordinator's folder beside a second bad disk, or a bad disk of a lone coordinator or an outside etcd.

**Cause.** Only running mergers and gateways remembered a later revision. Even that showed nothing to a later leader, once the old store had used the number again. Stations did not count.

**Fix.** Every station, merger and gateway keeps its newest revision in `seen-revision`. A revision is now also known by its author, a random number of the term that committed it, and the store lists its last 64 authors.
So a witness shows the loss however late it calls, within those terms, and is never served from the old store. One merger or gateway raises the alarm, and so do most of the stations. Fewer stations may be stolen, so they only count as absent.

The alarm does not bring the changes back: the right folders or a backup do.

**What is left.** Coordinators that have restarted wait 3.5 s for the mergers and gateways, and then serve. Until one that knows better calls, a gateway that does not lacks the lost changes, and accepts tokens that those revoked.
`TestAnOldStoreIsNotServedWhileTheWitnessesThatKnowBetterAreDown` is expected to fail.

A longer wait only moves that moment. To wait without a limit was tried, and that test passed. But then a power cut that kills one gateway stops the city for good: `TestTheRightStoreIsServedWhileItsWitnessesAreDown` failed. It was undone.
Nor would a quorum of witnesses do. Changes are promised while any stations and both mergers are down, so the gateway that asked may be the only one, and the loss of any one node must be survived.

Run one: the power fails at T, and a gateway stays dead. Run two: the store is copied at T, a change reaches only that gateway, the power fails, and the copy is put back.
All other nodes start from the same bytes. The first run must be served, so the second is too, until the gateway calls. The same holds for a snapshot of every disk.

**Cost.** A small synced file at most every 100 ms at a merger or gateway, and every 10 s at a station, while the view changes. Nothing waits for it, so a disk lacks the revisions of that last moment.
About 12 bytes in each update, and 15 in the centre's heartbeats. Snapshots of several machines that were taken at different moments now raise the alarm, unless the coordinators' are the newest.

**Test.** `TestAStoreThatHasGoneBackIsNoticedAfterARestartOfTheWholeCentre`, `TestALateWitnessShowsAnOldStoreThatHasUsedItsRevisionAgain`, `TestMostStationsShowAnOldStoreAndFewerCountAsAbsent` and `TestAWitnessThatIsLateOrDamagedRaisesNoAlarmAgainstTheRightStore` in internal/coordinator.

**A snapshot of the whole cluster** leaves no node that knows better. But the store of history may, [of masks](a-snapshot-lifts-later-masks.md).

**An independent check of the proof.** It holds. It needs only that a dead gateway must not stop the city, and so does not rest on the 3.5 s: any wait that ends has the same two runs.
It covers the time in which every node that knows better is away. It does not cover a minority of stations that know better and run. Those are ignored so that a stolen one cannot stop the city, which is a choice.

**How it ended.** It needs two bad disks among the coordinators. The status now names each merger and gateway that the leader has not heard, and says that it may know better. `TestTheStatusNamesTheWitnessesThatCouldShowAnOldStoreAndTheFirstToReturnDoes` holds that.
