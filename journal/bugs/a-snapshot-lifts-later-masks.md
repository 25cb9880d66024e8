# A snapshot of the whole cluster lifted the masks that were set after it

**Open** for an unmarked snapshot while the store is away, and otherwise fixed in 0.10.0, as the last parts say. The rest is as it stood in 0.9.0.

**Found by** an independent test of snapshots.

**How it showed.** A mask was set, and all nodes were then put back from an earlier snapshot. The store of history was not, and still had the bins that the mask hid. The gateways removed the mask from the store, and those bins counted again, with no warning.

**Cause.** The gateways made the store's masks equal to the coordinators'. They could not tell one that the coordinators had lost from one that was lifted while the store was away.

**Fix.** A group's row now lists its last lifts, and a stored mask's name has its group's count of changes. A stored mask goes only if a later lift covers it. Otherwise a gateway sets it again, as soon as it starts.
Until it has, each read of history or of the archive first lists the store's masks, and hides those seconds too. A restore of the cluster's own backup also sets the masks that are lacking, and names the bans.

**Rejected.** Comparing the counts alone: a new mask, set while the store is still away, makes them equal again.

**What is left.** The mergers' answers go by the snapshot's masks until a gateway has read the store. A review showed it on real processes: with the store away, a one-off question counted all 500 readings of a window with a masked second, and was `incomplete` once the store was back.
No node can know of the mask before that. But it is no limit: the stations' `logs/restored` says that there was a snapshot, so answers could be `incomplete` from then until the store is read. That was not tried.
Doing so at each start of a gateway is no way out, since an absent store must delay no live answer.
A mask that the store never got, as it was away, is only in backups.

**Cost.** Up to eight lifts in a group's row, of which the oldest stands for all before it. Each change of a group's masks renames all of that group's files.

**Tests.** `TestAMaskThatOnlyTheStoreHasOutlastsASnapshotOfTheWholeCluster` and the two after it in internal/gateway/httpapi, `TestOnlyMasksThatWentBackHaveLostAnySeconds`, and `TestItsOwnClusterGetsTheMasksThatItLacksAndIsToldOfTheBans`.
`TestWhatOnlyTheStoreMasksIsNotCountedByTheMergersWhileTheStoreIsAway` is expected to fail.

## The end

A station whose folder was marked says so when it joins. If the leader has not heard its process before, the coordinators may have gone back too, and the same commit makes the masks unsure.
Mergers then give no complete window until a gateway has compared the store's masks. That holds for all windows, since a mask may reach into the future. One marked station in a running cluster costs nothing.

**Without the mark no node can do better.** A power cut at some time, and copies taken at that time, give all nodes the same bytes. After the power cut, an absent store must delay no live answer. The manual says so.
So the proof rests on that promise. A cluster that waited for its store after every start would never count such a second, but would give no live answer while the store is away, since a mask may reach into the future.
With the store there, a gateway reads it as it starts. In three unmarked starts, none of 1,600 answers about the masked second had a number.

**Tests:** `TestWhatOnlyTheStoreMasksIsNotCountedByTheMergersWhileTheStoreIsAway`, now on real processes with marked folders, and `TestNoWindowIsCompleteWhileTheStoreMayHaveOtherMasksNorOneFromBeforeAMove`.
`TestAnUnmarkedSnapshotAnswersLikeAPowerCutUntilTheStoreGivesItTheLaterMasks` is of the statement.

**Still open without the mark,** while the store is away: an independent check got `ok` with 500 masked readings. `TestAnUnmarkedSnapshotLiftsNoMaskWhileTheStoreIsAway` is expected to fail. Mending it means giving up the promise above.
