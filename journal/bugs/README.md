# Bugs

One file for each bug: how it showed, what caused it, the fix and its cost, and the test that shows it. Most were found by independent tests of 0.3.0 and 0.8.0, and some by reviews of the fixes.
Those that are not marked are fixed. The others are among the [known issues](../../docs/known-issues.md).

## Lost data

- [The senders counted saved readings as held, and gave up millions](saved-readings-crowded-out-the-unsettled.md)
- [A way that was only reversed lost its street's history](reversed-way-lost-its-history.md)
- [A reversed way may be cut at other junctions](reversed-way-is-cut-elsewhere.md) **Open.**
- [`--covers` could not repair a segment's bin that had lost its late readings](covers-could-not-repair-a-segment.md)
- [After a restore, an import into roads failed half-way, and its advice deleted the earlier import](an-import-failed-on-another-maps-bins.md)
- [A restarted Kafka export that was behind skipped windows](a-kafka-export-that-was-behind-skipped-windows.md)
- [A writer told another group of a copy that only it had](a-writer-vouched-for-a-copy-that-only-it-had.md)
- [A station was healthy without being a whole copy](a-station-was-healthy-without-a-whole-copy.md)
- [An error of the disk was taken for damaged contents](a-read-error-was-taken-for-damage.md)
- [Frames that could not be synced at a start were never handed off](frames-that-could-not-be-synced-were-not-handed-off.md)
- [Disks that were given up were not taken back, though nothing spoke against it](found-disks-were-not-taken-back.md)
- [Disks that were given up are not taken back once a reading has been sent again](found-disks-are-not-taken-back-after-a-resend.md) **Open.**
- [After an upgrade, a stale note takes a later jam for its own](a-stale-note-takes-a-later-jam.md)
- [A queue's true speeds passed for another unit](a-queue-passed-for-another-unit.md)
- [A merger that had not heard of an added grace left its readings out of history](an-old-view-left-an-added-grace-out-of-history.md)
- [The bins at both ends of a long stop were skipped](the-bins-at-a-stops-ends-were-skipped.md)
- [A deleted query's last bins never got their late readings](a-deleted-query-lacked-its-late-readings.md)
- [The upgrade from 0.9.0 lost bins of queries that had just been deleted or backfilled](the-upgrade-lost-bins-of-deleted-and-backfilled-queries.md)
- [After a snapshot from before a raise of `late_s`, the archive could not be read](a-snapshot-left-the-archive-unreadable.md)
- [After a snapshot was put back, the hourly backup replaced the one that was to be restored](a-backup-replaced-a-later-one.md)
- [A move cut history short, in silence](a-move-cut-history-short.md)
- [A move passed over bins that waited, or that a new leader knew nothing of](a-move-passed-over-bins-that-waited.md)
- [A query that was restored twice lost bins from before the first restore](a-second-restore-forgot-the-first.md)
- [A late restore recorded nothing between the move and itself](a-late-restore-recorded-nothing-since-the-move.md)
- [An old removal erased a restored query's new history](an-old-removal-erased-a-restored-querys-history.md)
- [A move with a copy of the old cluster's folder left the old maps behind](a-move-left-the-old-maps-behind.md)
- [A rule could not be restored once one of its segments had left the map](a-rule-on-a-closed-street-could-not-be-restored.md)
- [A file that vanishes from the store is not reported](a-file-that-vanishes-is-not-reported.md) **Open.**
- [A close rested on a log that its holders had replaced](a-close-rested-on-a-replaced-log.md)
- [Python's sender took any refusal as final](pythons-sender-took-any-refusal-as-final.md)
- [A short gap, or a new refresh, hid an alert in silence](a-short-gap-hid-an-alert.md)
- [After a restart, a rule that was over its limit judged nothing](a-rule-over-its-limit-judged-nothing-after-a-restart.md)
- [A breach in an outage of the gateways and mergers was never judged](a-breach-in-an-outage-was-never-judged.md)
- [Ended alerts were dropped while the gateway's disk had room](alerts-were-dropped-while-a-disk-had-room.md)
- [Shelved alerts were given up while a full store could not take them](shelved-alerts-were-given-up-beside-a-full-store.md)
- [A lost shelf takes resolutions, and alerts that still fire, with it](a-lost-shelf-takes-resolutions-with-it.md) **Open.**
- [The Go sender's backlog never got through a narrow link](gos-backlog-never-fitted-a-narrow-link.md)
- [The Go sender took a long round trip, or slow rounds, for a narrow uplink](a-slow-round-passed-for-a-narrow-uplink.md)
- [Python's backlog never got through a narrow link](pythons-backlog-never-fitted-a-narrow-link.md)
- [Slow replies starved Python's backlog](slow-replies-starved-pythons-backlog.md)
- [A proxy's page with 200 failed Python's readings](a-proxys-page-failed-pythons-readings.md)
- [A resumed epoch shared seconds with the next](a-resumed-epoch-shared-seconds-with-the-next.md)
- [A deleted rule's alert was never resolved](a-deleted-rules-alert-was-never-resolved.md)
- [A former member's frame for slots that had come back was refused, and the hand-off acknowledged](a-former-members-frames-contradicted-each-other.md) **A limit.**
- [A change without a revision that lay at a gateway for under a second could undo a later one](a-short-pause-lets-a-late-request-through.md)
- [A webhook that is down for long misses whole episodes](a-full-queue-drops-alerts.md)
- [`replace-group` gives up a log's last saved readings, even if its members return with their disks](replace-group-gives-up-the-last-seconds.md)
- [Saved readings are lost with two of a group's three disks](two-lost-disks-lose-readings.md) **A limit.**
- [A stand-in was seated on the machine of another member, and one lost disk lost readings](a-stand-in-shared-a-machine.md)
- [An upgrade from before 0.8.0 whose stop outlasted the retention lost the last bin](a-long-upgrade-lost-the-last-bin.md)
- [After a long upgrade, no hold covered the last bin](the-first-hold-misses-a-long-upgrades-last-bin.md)
- [No frames are held for history until a merger has reported](no-hold-until-a-merger-has-reported.md)
- [A reboot during the upgrade from 0.8.0 lost readings, and stopped every group for an hour](a-reboot-during-the-upgrade-lost-readings.md)
- [A clone with a `--machine-id` of its own passed for its original's reboot](a-clone-with-its-own-id-passed-for-a-reboot.md)
- [With stations on only two machines, one lost disk lost saved readings](on-two-machines-one-lost-disk-loses-readings.md)
- [A close waited for stations that had been forgotten](a-close-waited-for-forgotten-stations.md)
- [Two machines that were emptied in turn left resends unknown](two-emptied-machines-left-resends-unknown.md)
- [Seconds were made void although the log had not forked](good-seconds-were-taken-for-a-fork.md)
- [A change of the refresh dropped the windows that waited for a later grace](a-longer-refresh-dropped-waiting-windows.md)
- [After a burst over a token's rate, every reading was late for long after](a-burst-made-everything-late.md)
- [The Go sender never got past four stations that were cut off but answered](a-sender-never-got-past-a-cut-off-district.md)
- [A Python sender that started in an outage gave its readings up after a minute](a-sender-gave-up-before-it-knew-the-graces.md)
- [While one Kafka broker hung, a source could not start](a-hung-broker-kept-a-source-from-starting.md)
- [A query that was deleted soon after a bin had ended lost that bin](a-deleted-query-lost-its-last-bin.md)
- [A query that was deleted while its mergers were down lost its last bins](a-query-deleted-without-mergers-loses-bins.md)
- [A deleted query that was restored lacked its last bins](a-restored-query-lacked-its-last-bins.md)
- [While some groups were down, a GTFS bridge stopped saving for the others too](a-dead-group-stalled-the-gtfs-bridge.md)
- [A witness with a damaged file answered with an earlier record](a-damaged-witness-went-back.md)
- [A fork of a dropped log made the seconds of all earlier logs void](a-dropped-fork-voided-earlier-logs.md)
- [`resume-coordinators` loses the changes that only the absent coordinator has](a-forced-resume-loses-changes.md)
- [A repeated deletion got 404 before the witnesses had it](a-repeated-deletion-did-not-wait.md)
- [A store of history that was emptied was taken for a lost mount, and got no more bins](an-emptied-store-was-taken-for-a-lost-mount.md)
- [A member forgot its record of a log that had ended, so a stolen member could void the whole log](an-ended-log-erased-its-record.md)
- [A stolen station could guess the id of another group's batch, and have it called saved](batch-ids-can-be-guessed.md)
- [A station acknowledged readings to an MQTT 3.1.1 bridge that it had not saved](bridge-acknowledged-unsaved-readings.md)
- [One cluster's coordinator data replaced another's](coordinators-of-two-clusters.md)
- [With one damaged file, every compaction added another copy of its day to the store](damage-multiplies-history.md)
- [`gridline demo` deleted a real cluster that had been started in a killed demo's folder](demo-deleted-a-real-cluster.md)
- [Changing a group's disks one at a time, as the runbook says, lost its frames](disks-changed-in-turn.md)
- [Seals that were ahead deleted every frame of a station, also those of its other groups](early-seals-expire-frames.md)
- [A query that the mergers heard of late never got its first bins](late-query-lacks-first-bins.md)
- [While one group's seals were late, no bin was written](late-seals-leave-no-bins.md)
- [A seal that leapt over the retention dropped the readings of the seconds that were open](leaping-seal-drops-open-seconds.md)
- [Senders let live readings sleep past their seal, so Kafka lost readings inside the grace](live-readings-slept-past-their-seal.md)
- [With the store's mount lost, bins and acknowledged imports went to the bare mount point](lost-mount-unnoticed.md)
- [A new layout threw away the bins that waited for the store](new-layout-drops-waiting-bins.md)
- [One wrong clock chose the second at which a log ends](one-clock-ended-a-log.md)
- [One fast clock, or one dead group, made nearly all of a connection's readings late](one-fast-clock-made-a-connection-late.md)
- [An MQTT 3.1.1 client that had subscribed to refusals got a PUBACK for readings that were not saved](puback-followed-a-refusal.md)
- [The coordinators could take rows back from the saved view of another cluster](rows-were-taken-from-another-clusters-view.md)
- [A second import wiped an earlier one with which it shared no bin of readings](second-import-empties-the-first.md)
- [One stray row replaced a bin of an earlier import](../overlapping-imports.md)
- [An empty file of history was taken for a failing store, so missed bins were never made again](short-history-file-fails-the-store.md)
- [`drain --wait` called a station drained when the leader merely had no report from it](silence-taken-for-drained.md)
- [A stolen station could act for any group in its messages to other stations](stolen-station-among-stations.md)
- [Two coordinators on old copies of their disks went on without changes that were acknowledged](two-old-coordinator-disks.md)
- [Two stations could not give a lost row back if one had seen its log get further](two-stations-did-not-agree-on-a-lost-row.md)
- [Entries that two followers had not saved were taken for a fork](unsaved-entries-were-taken-for-a-fork.md)
- [Changes are lost if the witnesses and one coordinator all go back to old copies](witnesses-forget-with-a-coordinator.md)
- [One machine's wrong clock deleted all history](wrong-clock-expires-history.md)
- [`restore` refused rules whose selectors now need quotes](a-backups-selector-was-refused.md)
- [A damaged file of the archive is not written again](a-damaged-archive-file-is-not-written-again.md)
- [A group that stayed down held up a Kafka source's whole backlog](a-dead-group-held-up-the-backlog.md)
- [A large open log could not be handed to the spare, or closed](a-large-open-log-could-not-be-handed-on.md)
- [A committed Kafka transaction lost its readings beyond 1,048,576](a-large-transaction-was-cut-short.md)
- [A change that names no revision can undo a later one](a-late-request-without-a-revision.md) **A limit.**
- [Clocks that were a month ahead for three minutes expired the archive](a-leap-of-the-clocks-expired-the-archive.md)
- [A Kafka source stayed up when it was locked out, or shared its group](a-locked-out-source-stayed-up.md)
- [A long outage of a webhook can lose notifications](a-long-outage-of-a-webhook-loses-notifications.md)
- [A machine that returned was healthy before it had its seats again](a-machine-was-healthy-before-its-seats-returned.md)
- [A mask throws away the bins that wait for the store](a-mask-drops-waiting-bins.md)
- [A misread selector chose every query](a-misread-selector-chose-every-query.md)
- [A move drops a masked time of all stations](a-move-drops-a-masked-time-of-all-stations.md)
- [A move drops the end of the old archive](a-move-drops-the-end-of-the-archive.md)
- [Turning the archive on, or adding a grace, hides readings](a-new-archive-or-grace-hides-readings.md)
- [Moving a history to a new id leaves a hole](a-new-id-leaves-a-hole-in-history.md)
- [A power cut lost saved readings on machines without a firmware UUID](a-reboot-without-an-identity-lost-readings.md)
- [A refused replacement left the query deleted](a-refused-replacement-left-nothing.md)
- [A request that was given up ran later, against a newer query](a-request-that-was-given-up-ran-later.md)
- [A resolution died with its gateway](a-resolution-died-with-its-gateway.md)
- [A restore leaves readings out without a word](a-restore-leaves-readings-out-silently.md)
- [`export --resume` deleted a complete answer](a-resumed-export-cut-a-whole-answer.md)
- [`export --resume` skipped the windows of a query that had no row yet](a-resumed-export-skipped-waiting-windows.md)
- [In a large and regular city, two members could share a machine from the start](a-sample-of-stations-was-all-on-one-machine.md)
- [Of two values for one flag or parameter, one was dropped](a-second-value-dropped-the-first.md)
- [The Kafka source lost a district's readings once its five nearest stations were dead](a-source-knew-only-five-stations.md)
- [A stop unmakes history, and a backlog never gets in](a-stop-unmakes-history.md)
- [Adoption copies damage in the middle of a file unnoticed](adoption-copies-damage-unnoticed.md)
- [An adopted overlap hid the new cluster's readings at midnight](an-adopted-overlap-hid-readings-at-midnight.md)
- [An alert is posted before it is saved](an-alert-is-posted-before-it-is-saved.md)
- [An empty cluster's backup overwrote the one that was needed](an-empty-cluster-overwrote-the-last-backup.md)
- [Stations were healthy for a second after `forget`, before its seconds were settled](an-excuse-outlasted-forget.md)
- [An import kept an old archive's readings out without a word](an-import-kept-adopted-readings-out-silently.md)
- [A failover to a coordinator with an old city file removed archived days](an-old-city-file-expired-the-archive.md)
- [A station that started with an old clock was healthy without its frames](an-old-clock-skipped-the-copy-of-frames.md)
- [Coordinators whose store has gone back lose changes unless a witness calls](an-old-store-goes-unnoticed-without-a-witness.md) **A limit.**
- [An open Kafka transaction made the source lose other producers' backlog](an-open-transaction-held-up-the-backlog.md)
- [While the stations were down, the GTFS bridge missed versions of a slow feed](an-outage-slowed-the-bridges-polls.md)
- [`apply` deleted a rule that was in the way](apply-deleted-a-rule-that-was-in-the-way.md)
- [Files of the archive were overwritten, or removed before their successors were written](archive-files-were-overwritten-and-removed-too-soon.md)
- [The upgrade kept the bins that lacked an overlapping cluster's readings](the-upgrade-kept-an-overlaps-wrong-bins.md)
- [Clusters that overlap keep two archives](clusters-that-overlap-keep-two-archives.md)
- [In a compacted topic, the Kafka source could drop a committed transaction](compaction-dropped-a-transaction.md)
- [Connectors never learnt a station's new address](connectors-kept-old-addresses.md)
- [A fleet erased another with the same ids, and could not be added to it](fleets-with-the-same-ids.md)
- [Forgetting the station that a power cut had killed left saved readings in doubt for good](forgetting-a-station-left-seconds-in-doubt.md)
- [An emptied station was healthy before its last frames and its digests were on its disk](healthy-before-the-last-frames-were-synced.md)
- [Without the archive, a long outage of the store loses bins](history-alone-keeps-no-frames.md)
- [Bins that could not be made again kept all later queries from theirs](hopeless-remakes-held-up-the-rest.md)
- [A lost file of the archive was not written again, though stations still had its frames](lost-archive-files-were-never-written-again.md)
- [Machines that were started in turn left a group's copies on one of them](machines-started-in-turn-left-copies-together.md)
- [Disks that are replaced in turn lose the seconds that are in doubt](new-disks-are-healthy-beside-seconds-in-doubt.md)
- [A machine with a drained station was healthy while groups still had two members on another](nobody-waited-for-a-drained-stations-seats.md)
- [An import dropped ordinary days and hours at its ends as strays](ordinary-days-dropped-as-strays.md)
- [The Python sender lost much of a large feed that was a little late](python-could-not-keep-up-with-a-late-feed.md)
- [The Python sender kept going back to a silent station](python-went-back-to-a-silent-station.md)
- [`restore` misread refusals](restore-misread-refusals.md)
- [`apply` and `restore` misjudged `backfill_from_ms`](plans-misjudged-a-backfill.md)
- [A restore takes a cluster's own history for another's, and says that it is left out](a-restore-takes-a-clusters-own-bins-for-lost.md)
- [A restore kept silent about the only good copy](a-restore-kept-silent-about-the-only-good-copy.md)
- [Changes of queries piled up in the store's roster](changes-piled-up-in-the-roster.md)
- [Stations that were short of disk dropped frames that were not archived](stations-dropped-frames-that-were-not-archived.md)
- [The archive gave up frames that only waited for their epoch's close](the-archive-gave-frames-up-on-a-timer.md)
- [While it obeyed a Retry-After, the GTFS bridge let its backlog run out](the-bridge-slept-on-its-backlog.md)
- [The archive's floor was taken for the user's `min_count`](the-floor-was-taken-for-the-users-min-count.md)
- [While the archive was behind, its oldest minute was neither repaired nor handed off](the-oldest-unarchived-minute-was-never-copied.md)
- [The hourly tidying removed imported rows that were in use](tidying-removed-imported-rows.md)
- [Banning two of a group's members at once leaves its last seconds in doubt](two-bans-leave-seconds-in-doubt.md)
- [The frames of a spare that was cut off stayed on its disk alone after the pair had died](a-cut-off-spares-frames-stay-on-one-disk.md)
- [Digests that a killed process had never synced counted as saved](digests-that-were-never-synced-counted-as-saved.md)
- [The notes of a few stations stopped other groups after a power cut](a-few-stations-notes-stopped-other-groups.md)
- [Days of restarts make a group's row too large for the store](days-of-restarts-outgrow-a-row.md) **Open.**
- [Seconds stay in doubt if two members die for good](two-deaths-leave-seconds-in-doubt.md) **A limit.**
- [The archive gave up the readings of members that had died in turn](members-that-died-in-turn-were-given-up.md)
- [Later frames were never made of seconds that stayed in doubt beyond the retention](later-frames-of-old-seconds-in-doubt-were-never-made.md)
- [A merger that was not given the bucket archived to a stray folder](a-merger-without-the-bucket-wrote-to-a-stray-folder.md)
- [Another fleet's file replaced recorded bins](another-fleets-file-replaced-recorded-bins.md)
- [Mergers that were cut off gave up the bins that stations held](cut-off-mergers-gave-up-held-bins.md)
- [History gave up some bins that stations still had](history-gives-up-bins-that-stations-had.md)
- [A query that was made while the mergers were cut off lost that time's history](a-new-query-lost-the-history-of-a-cut.md)
- [A bucket of the same name on another server passed for the store](a-namesake-bucket-passes-for-the-store.md)
- [A gateway with the wrong store kept the cluster's mark](a-wrong-gateway-kept-the-stores-mark.md)
- [A deletion could hide a query that a merger had just heard of](a-deletion-hid-a-late-query.md)
- [Suspended queries lose bins if one core cannot make them in time](a-long-suspension-loses-bins.md) **A limit.**
- [New mergers waited five minutes for a bucket that was emptied](new-mergers-waited-for-an-emptied-bucket.md)
- [A gateway and a merger with the same wrong store keep the cluster's mark](a-wrong-machine-keeps-the-stores-mark.md)
- [A store that is put back forgets a deleted query](a-store-that-is-put-back-forgets-a-deleted-query.md)
- [A network's map had one copy](a-map-had-one-copy.md)

## Wrong answer

- [Moving vehicles lose headings in partitions that are read out of step](partitions-that-are-read-out-of-step-lose-headings.md) **Open.**
- [A past route ended at another street](a-past-route-ended-at-another-street.md)
- [A restarted Kafka source that thinned did not finish its look back](a-look-back-did-not-finish.md)
- [A roadside unit with a fast clock made J2735 messages count twice](a-fast-roadside-unit-counted-twice.md)
- [Two thinners that see different readings keep one each](two-thinners-keep-different-readings.md) **Open.**
- [A route may pass through a street that is open only for access](through-route-on-a-street-for-access-only.md) **Open.**
- [Thinning depended on the order of readings, and on who saw them](thinning-depended-on-who-saw-a-reading.md)
- [The Kafka source saved its backlog without headings](the-backlog-lost-moving-vehicles-headings.md)
- [The rule for unusual queues fired for a daily one](short-daily-queue-was-unusual.md)
- [A map that had been a shapefile silently lost limits](shapefile-lost-limits.md)
- [A motorway's ramp without a limit was a bottleneck all day](ramp-was-a-bottleneck-all-day.md)
- [The past was judged by today's map](past-judged-by-todays-map.md)
- [A deleted query's history ignored the search, and its rows had no names](old-generation-without-names.md)
- [Old copies answer `empty` beside a store that has the readings](old-copies-answer-empty-beside-the-store.md) **Open.**
- [GeoParquet stated Polygon for shapes with heights](geoparquet-with-heights.md)
- [Files without tags or classes left those queries' old bins standing](files-without-tags-left-old-bins.md)
- [An import took corrected tags, classes and headings for repeats](corrected-tags-passed-for-repeats.md)
- [On the page, clicks became a route's hidden stops](clicks-became-hidden-stops.md)
- [Rates and travel times ignored the days and hours that were chosen](chosen-hours-were-ignored.md)
- [Cars were routed against one-way streets, and through bus gates and bollards](cars-routed-where-only-buses-go.md)
- [An import thinned its rows before it filled in their headings](an-import-thinned-before-it-filled-headings.md)
- [A worse jam gave a better mean travel time](a-worse-jam-gave-a-better-mean.md)
- [On a thin feed, past bottlenecks lost most of their hours in silence](a-thin-feed-lost-its-past-bottlenecks.md)
- [A roadside unit with a slow clock made every J2735 message count twice](a-slow-roadside-unit-counted-twice.md)
- [A network that had missed an import took a later one for the whole](a-later-import-passed-for-a-networks-whole.md)
- [A free street beyond a turn was called blocked](a-free-street-was-called-blocked.md)
- ["1st Ave" was taken for 21st Avenue, and streets at a roundabout did not meet](a-routes-end-was-taken-for-another-street.md)
- [A `via` caused a detour, or no route](a-via-caused-a-detour-or-no-route.md)
- [A reading that is taken again after a give-up can be in the archive twice](a-reading-that-is-taken-again-is-archived-twice.md) **Open.**
- [A new owner of the alerts ended one on a segment of a newer map](a-new-owner-ended-a-segments-alert.md)
- [After a gateway lost the coordinators, a webhook's last post was a false "firing"](a-late-alert-was-the-last-word.md)
- [A day that was expiring showed files that had been replaced](an-expiring-day-showed-replaced-files.md)
- [A restore gave a query the history of another filter](a-restore-gave-a-query-another-filters-history.md)
- [A copy of a machine was taken for a restart, and a successor began while the original still saved readings](a-copied-machine-was-taken-for-a-restart.md)
- [After a street was changed, the page's list showed Waiting in place of its standstill](the-list-dropped-a-changed-streets-standstill.md)
- [After a false `--earlier-stopped`, answers lacked the old log's readings for good](a-false-word-leaves-two-logs.md)
- [A new log claimed slots that a destination still had, if the coordinators had lost the transfer](a-forgotten-transfer-is-not-waited-for.md)
- [A new log began inside the old one's seconds, because the clocks were behind](a-new-log-began-by-clocks-that-were-behind.md)
- [Clocks that were behind went unnoticed if the mergers had restarted](clocks-behind-beside-restarted-mergers.md)
- [An alert that was posted without the coordinators stays firing if its gateway then dies](an-unsaved-alert-dies-with-its-gateway.md)
- [A gateway that returned ended a jam at Alertmanager with the backlog of a replaced rule](old-pages-of-a-replaced-rule-ended-a-jam.md)
- [A gateway that returned left an old jam firing at Alertmanager](half-a-shelved-episode-was-withdrawn.md)
- [Alertmanager showed ended jams for minutes while a backlog was replayed](a-slow-replay-showed-ended-jams.md)
- [An inherited alert fired until the end of a later jam](an-inherited-alert-outlasted-its-jam.md)
- [After a snapshot of the whole cluster, a new query got the history of another](generations-were-given-out-again.md)
- [A snapshot of the whole cluster lifted the masks that were set after it](a-snapshot-lifts-later-masks.md) **Open.**
- [Copies of two members' folders, started beside their cut-off originals, fork the log](copies-of-two-members-fork-a-log.md)
- [A group on three old copies sealed seconds again, although running nodes had seen them sealed](old-copies-beside-nodes-that-knew-better.md) **A limit.**
- [Old copies were not found out if their log was lost before the coordinators had saved its jump](a-lost-log-took-its-jump-with-it.md) **A limit.**
- [Originals that were started again mixed the two sides of a fork](rebooted-originals-mixed-two-logs.md)
- [After a snapshot is restored without notice, answers lack the readings that were saved since](snapshot-looks-like-a-power-cut.md) **A limit.**
- [A destination that had missed a whole log of a home claimed slots in that log's seconds](a-destination-claimed-a-log-that-it-missed.md)
- [A follower did not report the last entries of a brief fork](a-follower-kept-quiet-about-a-brief-fork.md)
- [After `resume-coordinators`, one leader gave leases on a log that another had replaced](a-forced-leader-gave-leases-beside-another.md)
- [A fork went unnoticed if the copies were switched off before the cut healed](a-fork-was-missed-once-its-copies-were-off.md)
- [A deposed coordinator whose clocks had both stood still gave leases to a station that had restarted](a-frozen-leader-times-a-restarted-station-by-its-earlier-process.md)
- [A leader whose old copy had forgotten a change of grantors renewed the lease of a replaced log](a-leaders-old-copy-forgot-grantors.md)
- [With TLS, a merger's last note of a log was not believed, and the next log began inside its seconds](a-mergers-last-note-was-not-believed.md)
- [After every disk was emptied, windows whose readings had been saved were `empty`](a-new-cluster-calls-the-past-empty.md)
- [A new log whose clocks were behind gave up on a destination, and claimed seconds in which that had saved readings](a-new-log-gave-up-on-a-destination.md)
- [A second restart hid the jump that followed old copies](a-second-restart-hid-a-short-jump.md)
- [A jam alert on a query by distance was resolved when all traffic stood still](a-standstill-resolved-a-jam.md)
- [A deposed coordinator whose machine had been suspended renewed the lease of a replaced log](a-suspended-leader-gave-leases.md)
- [A merger that had just found the leader again told a new log that it knew of no loss](a-witness-replied-before-its-view-came.md)
- [A log that had sealed nothing yet granted its slots for a whole grace ahead](a-young-log-granted-a-whole-grace.md)
- [Two short breaches fired an alert, after a query was changed and a gateway restarted](an-alert-fired-across-missing-windows.md)
- [A grantor that was put back from an old copy renewed the lease of a replaced log](an-old-copy-of-a-grantor-renewed-a-lease.md)
- [A `--box` across the 180th meridian was taken for the rest of the globe](box-across-the-antimeridian.md)
- [Comparisons set one weekday against another, and one hour against another across a change of the clocks](comparisons-paired-by-position.md)
- [Damage to a file brought back an import that had been replaced](damage-revives-replaced-import.md)
- [A deposed leading coordinator went on confirming its term](deposed-leader-confirms.md)
- [A member that ran while the other two were put back from copies gave wrong statuses and counts](deposed-leaders-entries-outlive-old-copies.md)
- [Old copies that were taken after many outages were not found out](earlier-outages-hid-a-loss.md)
- [After 32 changes of leader and an hour, a witness could no longer show that disks were old copies](elections-pushed-out-a-doubted-jump.md)
- [Gridlock looked like a road without traffic](gridlock-looked-like-no-traffic.md)
- [The GTFS bridge took entity ids for vehicles, so reports counted twice and speeds were made up](gtfs-entity-ids-taken-for-vehicles.md)
- [One flipped bit in a file of history gave wrong numbers, or killed every node that read it](history-footer-unchecked.md)
- [An import went to whichever query had the id when it arrived](import-reaches-another-query.md)
- [A feed that was wholly late looked like empty roads](late-feed-looked-like-empty-roads.md)
- [An import did not replace an earlier one whose clock had been ahead](later-import-loses-to-earlier.md)
- [Coordinators that had lost commits gave a lease on a log that had been replaced](lease-after-lost-commits.md)
- [With no gateway in reach, the page's list went on showing the last speeds](list-kept-stale-speeds.md)
- [With TLS, members never heard what a merger remembered of their log](mergers-were-no-witnesses-with-tls.md)
- ["Against usual" coloured a new place by the history of a deleted one](new-place-coloured-by-a-deleted-one.md)
- [A gateway of a former cluster served another query's answers as `ok`](nodes-of-two-clusters.md)
- [Stations that start from unmarked old copies before the coordinators give wrong answers until those are up](old-copies-started-before-the-coordinators.md)
- [A late Kafka feed that was written in transactions looked like empty roads](open-transaction-hid-a-late-feed.md)
- [The originals of a fork stopped without reporting it](originals-stopped-without-reporting.md)
- [Later outages or elections pushed out the jump that a silent witness could contradict](outages-pushed-out-a-doubted-jump.md)
- [The page gave the figure of a sliver of a period as the whole period's, called it exact, and gave a verdict](part-of-a-period-shown-as-whole.md)
- [`observed` left out the readings that a station never read](paused-station-looked-like-empty-roads.md)
- [In Python, one missing id renamed every vehicle of a table, so a resend counted twice](python-missing-id-renamed-vehicles.md)
- [Resends from an outage looked like a late feed, and lowered `observed`](resends-looked-like-a-late-feed.md)
- [Restarted originals denied their own fork while the third member was down](restarted-originals-denied-their-fork.md)
- [Searching for a route in a large network found only its longer stretches](search-found-part-of-a-route.md)
- [`observed` was 1 for seconds whose readings were mostly shed](shed-readings-left-out-of-observed.md)
- [A later copy replaced a delayed reading](a-later-copy-replaced-a-delayed-reading.md)
- [Counts of refused and shed readings went to a former writer](counts-went-to-a-former-writer.md)
- [While any readings were shed, `observed` took every fall in traffic for a loss, without end](shedding-kept-the-busiest-second-as-usual.md)
- [Slow clocks after a power cut hid the outage](slow-clocks-hid-an-outage.md)
- [Stations that ignored the correction of their clocks reported empty roads](an-ignored-correction-looked-like-empty-roads.md)
- [A stolen station that had once had slots of a home could make that home's past seconds empty](stolen-destination-gives-back-too-much.md)
- [A stolen station can make its own group a destination of another group's slots](stolen-station-joins-transfers.md)
- [A stolen station could replace the readings of any group at the mergers](stolen-station-replaces-frames.md)
- [A panic in a node's logic was swallowed if an HTTP request happened to run it](swallowed-panic.md)
- [Traffic at exactly a limit was "surely above" it, fired a rule, and fell out of `--min-speed`](traffic-at-the-limit-was-above-it.md)
- [Two members with emptied disks trusted a third that was behind](two-emptied-disks-trusted-the-third.md)
- [A log was replaced while it kept its lease, because the two sides of a cut counted different grantors](two-sides-counted-different-grantors.md)
- [`maxspeed=GB:zone20` became 20 km/h](zone-limit-in-mph-taken-for-kmh.md)
- [A change of a query passed for the end of a jam](a-change-of-a-query-passed-for-the-end-of-a-jam.md)
- [A change took a jam off the list](a-change-took-a-jam-off-the-list.md)
- [A crawl hid behind a free lane](a-crawl-hides-behind-a-free-lane.md)
- [A gateway and a merger that are both cut off defeat a mask](a-cut-off-gateway-and-merger-defeat-a-mask.md)
- [A cut-off gateway raised a false alarm that nobody resolved](a-cut-off-gateway-raised-an-endless-alarm.md)
- [A gateway that had been cut off revived a jam that had ended](a-cut-off-gateway-revived-a-jam.md)
- [A merger that was cut off from the coordinators defeated a mask](a-cut-off-merger-defeated-a-mask.md)
- [One delayed reading turned a standing queue to another direction](a-delayed-reading-turned-a-queue.md)
- [An outage left the seconds that a late feed had lost unmarked](an-outage-left-a-late-feeds-seconds-unmarked.md)
- [A segment near another group's cells averaged an outage away](a-segment-averaged-an-outage-away.md)
- [A dead source ended an alert for speeding](a-dead-source-ended-an-alert.md)
- [A token could hide the death of another token's source](a-token-hid-the-death-of-anothers-source.md)
- [An upgrade silenced a source that several tokens shared](an-upgrade-silenced-a-shared-source.md)
- [An outage in an epoch's first second marked no earlier ones](an-outage-in-a-hand-over-marked-no-earlier-seconds.md)
- [A mask had two meanings](a-mask-had-two-meanings.md)
- [A mask of one group hides every group's history](a-mask-hides-every-groups-history.md) **Open.**
- [`vehicles` was less exact than the reference stated](vehicles-was-less-exact-than-stated.md) **Open.**
- [A dead source looks like an empty road](a-dead-source-looks-like-an-empty-road.md) **Open.**
- [A Kafka source that fell behind kept its lease](a-source-that-fell-behind-kept-its-lease.md)
- [A GTFS bridge whose output was not read kept its lease](a-blocked-bridge-kept-its-lease.md)
- [A source that could send nothing kept its lease](a-source-that-sent-nothing-kept-its-lease.md)
- [One stray bus made a healthy feed silent](one-stray-bus-silenced-a-feed.md)
- [A parked bus kept the lease of a broken feed](a-parked-bus-hid-a-broken-feed.md)
- [Leases went through a proxy that the readings did not](leases-went-through-a-proxy.md)
- [A proxy's 404 passed for the cluster's in ordinary calls](a-proxys-404-denied-a-query.md)
- [A proxy's page with 200 passed for a gateway's reply](a-proxys-page-confirmed-a-removal.md)
- [Two GTFS feeds at one path shared a lease](two-feeds-shared-one-lease.md)
- [A change of leader called every source silent](a-change-of-leader-called-sources-silent.md)
- [A feed that fell behind ended an alert for speeding](a-feed-that-falls-behind-ends-an-alert-for-speeding.md)
- [A gateway that had missed a jam ended the alarm for its dead feed](a-gateway-that-missed-a-jam-ended-its-alarm.md)
- [A feed that is always late begins as an empty road](a-late-feed-begins-as-an-empty-road.md)
- [A late feed that was shed counted as fully observed](a-late-feed-that-is-shed-is-fully-observed.md)
- [A mask spares bins that were backfilled from an adopted archive](a-mask-spares-backfilled-bins.md)
- [A missing share passed for a lack of readings](a-missing-share-passed-for-no-readings.md)
- [A move loses the newest mask](a-move-loses-a-mask.md)
- [A move within one bin calls the old cluster's part of it empty](a-move-within-a-bin-calls-its-start-empty.md)
- [A new gateway guesses the last gap of a replaced query](a-new-gateway-guesses-a-replaced-querys-gap.md)
- [A query that was made again inherited an alert](a-new-query-inherited-an-alert.md)
- [A replaced rule resolved its successor's alert](a-replaced-rule-resolved-its-successors-alert.md)
- [A Kafka source that started did not know the heading of a vehicle that had stood for long](a-restart-forgets-a-long-stand.md)
- [A Kafka backlog without timestamps was thrown away](a-backlog-without-timestamps-was-thrown-away.md)
- [A source that could read only a part of its input kept its lease](a-partly-unreadable-source-kept-its-lease.md)
- [The GTFS bridge invented speeds, and sent stale reports again](the-bridge-invented-speeds.md)
- [A vehicle that always gives a heading of 0 counts as northbound](a-constant-zero-passes-for-north.md)
- [A GTFS feed in km/h had its first polls saved as m/s](a-feeds-first-polls-had-the-wrong-unit.md)
- [The GTFS bridge refused a true feed for its unit](a-true-feed-was-refused-for-its-unit.md)
- [Buses in a depot hid that all the others were skipped](a-depot-hid-the-skipped-buses.md)
- [The GTFS bridge took a frozen position for a standstill](a-frozen-position-became-a-standstill.md)
- [An import counted a few vehicles' queues as northbound](a-few-false-zeros-hid-among-true-ones.md)
- [A filled heading held at any distance ahead](a-heading-held-at-any-distance-ahead.md)
- [A short window calls imported or adopted time empty](a-short-window-calls-adopted-time-empty.md)
- [Questions called time empty for which history had adopted readings](adopted-bins-were-empty-to-a-question.md)
- [After a restart or a fault, the Kafka source saved a standing queue without its heading](a-source-forgot-headings.md)
- [A query for one direction misses a queue of vehicles that send straight to a station](a-station-carries-no-heading-over.md)
- [A trickle of old rows made weeks of empty roads](a-trickle-passed-for-whole-days.md)
- [A vendor's outage within the files is imported as an empty road](a-vendors-outage-is-an-empty-road.md) **In part a limit.**
- [Adopted bins lack their delayed readings](adopted-bins-lack-their-additions.md)
- [An absent query raised an alarm with no hold time](an-absent-query-had-no-hold-time.md)
- [An adopted alert was miscounted](an-adopted-alert-was-miscounted.md)
- [An adopted overlap cost a backfilled bin its delayed readings](an-adopted-overlap-cost-a-bin-its-additions.md)
- [An old cluster that ran on emptied the new one's history](an-old-cluster-that-ran-on-emptied-history.md)
- [Before and after compared unlike periods](before-and-after-compared-unlike-periods.md)
- [A broken file was believed if it lay among good ones](broken-file-among-good-ones.md)
- [Counts of lost readings die with a station](counts-of-lost-readings-die-with-a-station.md)
- [History by the hour drops half of a clock hour](history-by-hour-drops-half-an-hour.md)
- [An import stored speeds in a wrong unit as true](import-believed-a-wrong-unit.md)
- [An import said that it had stored readings which no answer used](import-under-backfilled-bins.md)
- [With later graces, an import beside archived time counted readings twice, or not at all](imports-beside-archived-time-were-miscounted.md)
- [A missing daily file was an empty road if the clocks went forward that day](missing-short-day-was-an-empty-road.md)
- [The status called slow disks lost, and showed no late readings](the-status-called-slow-disks-lost.md)
- [`observed` can be far too low](observed-can-be-far-too-low.md) **Open.**
- [One feed that is shed hides among the others](one-shed-feed-hides-among-the-others.md)
- [One dead station counts as many](one-dead-station-counts-as-many.md)
- [One fast car raised an alarm for missing data](one-fast-car-raised-an-alarm-for-missing-data.md)
- [One car's stop passes for a jam](one-stop-passes-for-a-jam.md)
- [A mixed street had a standstill](a-mixed-street-had-a-standstill.md)
- [A few imported rows without a heading cost every verdict](a-few-headless-rows-cost-every-verdict.md)
- [A stop across the turn of a minute outlasted a hold time](a-stop-across-a-step-outlasted-a-hold-time.md)
- [A jam in a sparse feed never outlasts a hold time](a-sparse-feed-never-outlasts-a-hold-time.md)
- [A part of a Delta table was imported with its deleted rows](part-of-a-delta-table.md)
- [Partial answers miscount the bins of later graces](partial-answers-miscount-bins.md)
- [Python's days did not follow the clocks](pythons-days-did-not-follow-the-clocks.md)
- [Ranking and Map left today out](ranking-and-map-left-today-out.md)
- [Ordinary scatter got the verdict of a change](scatter-got-the-verdict-of-a-change.md)
- [A second fleet's import turned unreadable hours into an empty road](second-fleet-hid-unreadable-hours.md)
- [Silence ended a jam](silence-ended-a-jam.md)
- [An import believes some wrong units](some-wrong-units-pass.md)
- [Stranded senders look like an empty road](stranded-senders-look-like-an-empty-road.md)
- [The demo's buses had no history](the-demos-buses-had-no-history.md)
- [The manual's SQL counts some readings twice, and masked ones](the-manuals-sql-counts-readings-twice.md)
- [The page was too sure during faults](the-page-was-too-sure-during-faults.md)
- [The page's forms changed what was typed](the-pages-forms-changed-what-was-typed.md)
- [Time that was not asked about had no traffic](time-that-was-not-asked-about-had-no-traffic.md)
- [Wrong clocks in two groups outvoted a station's right one](two-groups-wrong-clocks-outvoted-a-right-one.md)
- [Later imports misjudged an earlier one's unreadable rows](unreadable-rows-were-forgotten.md)
- [A fleet that is added again with more vehicles hides another's unreadable hours](a-grown-fleet-hides-unreadable-hours.md)
- [Rows without a vehicle passed for repeats](rows-without-a-vehicle-passed-for-repeats.md)
- [After a gateway was cut off, a webhook's last post is a false "firing"](a-resolved-alert-is-posted-as-firing-again.md)
- [A returning gateway posts "resolved" to Alertmanager during a second jam](a-returning-gateway-resolves-a-second-jam.md)
- [A gateway that had been unplugged posted a false alarm on its return](an-unplugged-gateway-posted-a-false-alarm.md)
- [A gateway that was paused resolved a later jam at Alertmanager](a-paused-gateway-replays-a-resolution.md)
- [A gateway that restarted resolved an alarm that had never fired](an-alarm-was-resolved-without-having-fired.md)
- [A resolution that is held up after it was posted ends a later jam at Alertmanager](a-resolution-in-flight-ends-a-later-jam.md)
- [A query that is changed after it matches again repeats a window](a-query-changed-after-matching-again-repeats-a-window.md)
- [Queries that were restored ahead of a move had an empty history until it](an-early-restore-emptied-the-overlap.md)
- [Parts of an overlap of two clusters passed for empty](an-overlap-can-pass-for-empty.md)
- [A standby's idle time can pass for an empty road](a-standbys-idle-time-can-pass-for-empty.md)
- [A deleted query's holes may not be mended from the archive](a-deleted-querys-holes-were-not-mended.md)
- [Deleted queries outgrew the memory of mergers and gateways](deleted-queries-outgrew-memory.md)
- [A restore beside a running old cluster cost a bin for good](an-early-restore-cost-a-bin.md)
- [After a move there and back, an archive hid its own readings](a-move-back-hid-an-archives-own-readings.md)
- [A store that was put back never got the later masks](a-store-that-was-put-back-lacked-later-masks.md)
- [The bin in which senders move can lack the old cluster's readings](the-bin-of-a-move-lacks-the-old-readings.md)
- [An earlier cluster's bins counted readings from after their cut-off](earlier-bins-ignored-their-cut-off.md)
- [By chance an import took every heading of north for none](an-import-took-north-for-none-by-chance.md)
- [A jam beyond which nobody reported left the reliability indices](a-jam-beside-few-readings-left-the-indices.md)
- [A queue that might be another road's left the reliability percentiles](a-mixed-queue-left-the-percentiles.md)
- [One parked vehicle raised the floor of a route's mean](a-parked-vehicle-raised-the-floor.md)

## Crash

- [A bad sector keeps a station from starting](a-bad-sector-keeps-a-station-from-starting.md) **Open.**
- [A Kafka export could not write to a topic with a lowered message limit](a-kafka-export-ignored-the-topics-limit.md)
- [A small map of long streets took a gateway past its memory](a-maps-index-was-reserved-by-its-vertices.md)
- [A map with repeated or shared vertices stopped all alerts, and a route on it killed a gateway](a-degenerate-map-stopped-alerts-and-killed-gateways.md)
- [After a surge of late readings each new writer ran out of memory](a-new-writer-ran-out-of-memory.md)
- [A merger that was cut off from the stations outgrew its memory limit](a-cut-off-merger-outgrew-its-memory.md)
- [An older program started on folders that it could not read properly](an-older-program-took-newer-folders.md)
- [Renaming a large query killed the coordinators, and they could not start again](changes-kill-coordinators.md)
- [A station panicked when a chunk of the log arrived while the same entries were being synced](chunk-during-a-sync.md)
- [Making and deleting a query filled the disk, and the stations stopped](deletions-fill-the-disk.md)
- [A feed of empty entities ran the GTFS bridge out of memory](gtfs-feed-of-empty-entities.md)
- [About a hundred connections without a token killed any node](headers-without-a-token.md)
- [Many imports to one day killed the mergers and the gateways, again at each restart](imports-exhaust-memory.md)
- [A coordinator panicked when a station joined after a bootstrap had been cut short](interrupted-bootstrap-panic.md)
- [A merger took 4 kB for every cell at its start, whatever its memory limit](many-cells-killed-a-merger.md)
- [Small requests of many tokens killed a gateway or a station](many-small-requests-kill-a-gateway.md)
- [A merger mapped 16 GB at its start, and died under a limit on its address space](merger-maps-too-much.md)
- [A few tokens that may only read killed a gateway](readers-kill-a-gateway.md)
- [Requests that waited for their refusals killed a station](refused-requests-kill-a-station.md)
- [Replacing alert rules killed all gateways at once](replaced-rules-kill-gateways.md)
- [The streams of many tokens could kill a gateway](streams-kill-a-gateway.md)
- [A webhook that was down killed the gateways](a-webhook-that-was-down-killed-gateways.md)
- [A backfill of exact queries killed every gateway, and again at each restart](backfill-killed-every-gateway.md)
- [Long labels of rules killed the gateways](long-labels-of-rules-killed-gateways.md)
- [The replies to questions about a period killed a gateway](long-replies-killed-a-gateway.md)
- [A merger died while it made the bins of an outage again](remaking-bins-killed-a-merger.md)
- [Eight short selectors killed a gateway](short-selector-killed-a-gateway.md)
- [Adding a file of 288 rows killed a gateway](small-import-killed-a-gateway.md)
- [An import's open files outgrew a small gateway](an-imports-open-files-outgrew-a-gateway.md)
- [Small nodes can run out of memory](small-nodes-can-run-out-of-memory.md)
- [The root's requests were outside a gateway's budget of memory](some-requests-are-outside-the-budget.md)
- [One paused client with the root token kept the others out](a-paused-root-client-kept-the-others-out.md)
- [A collection's shared settings killed a gateway](a-collections-shared-settings-killed-a-gateway.md)
- [Past bottlenecks outgrew a gateway's memory](past-bottlenecks-outgrew-a-gateway.md)
- [The rows of a network's imported bin outgrew a gateway's memory](an-imported-bins-rows-outgrew-a-gateway.md)
- [A map that is larger than a merger's memory kills it](a-map-that-is-larger-than-a-merger-kills-it.md) **Open.**

## Security

- [A rule told a usual speed that the privacy floor withholds](a-rule-told-a-speed-below-the-floor.md)
- [A stolen former member can forge frames from before an upgrade](frames-from-before-an-upgrade-have-no-chain.md)
- [A stolen member could stop an honest station with a malformed log entry](a-malformed-entry-stops-a-station.md)
- [A stolen member could stop its group for good, and have the future made void](a-stolen-member-sealed-far-ahead.md)
- [One stolen member can make the whole city's history void, or fill its group's row](a-stolen-member-recalled-a-false-row.md)
- [A stolen station that has once had slots of a home can hold up that home's next log](stolen-destination-holds-up-its-home.md)
- [A rule's text reached the operator's terminal as control codes](a-rules-text-reached-the-terminal.md)
- [A stolen station is still believed about groups that it has left](stolen-former-member-is-believed.md)
- [`/v1/cells` showed a lone vehicle to a token that cannot ask](cells-show-a-lone-vehicle.md)
- [A compaction wrote back the bins that `history rm` had removed](compaction-revives-removed-history.md)
- [An id such as `=1+1` was written to CSV as it is](formulas-in-csv.md)
- [A working group's vehicle ids stayed on disk while another group had no majority](ids-outlast-their-horizon.md)
- [One token's imports stopped all others' imports to a day](imports-lock-out-others.md)
- [A token with default limits could take 600 MB of a station with invalid readings](invalid-readings-held-a-stations-memory.md)
- [A request that had been given up arrived late, and brought back a revoked token and a deleted query](late-request-undoes-a-deletion.md)
- [One stolen station could wedge the coordinators for good, as a witness](lying-witness.md)
- [One token could take all of a station's room for batches, and the others' losses were not in `observed`](one-token-took-all-room-for-batches.md)
- [A stolen station is handed the token with which Prometheus scrapes it](prometheus-token-at-stations.md)
- [A revoked token made itself a lasting one, at a gateway that had not heard of the revocation](revoked-token-makes-another.md)
- [A node that started from its saved view accepted a token that had been revoked while it was down](revoked-token-on-a-saved-view.md)
- [A stolen grantor could make two members that restart give up their log](stolen-grantor-says-a-log-is-lost.md)
- [A stolen station could stop a neighbour's process by naming a higher run of it](stolen-member-stops-a-process.md)
- [One stolen station could stop the whole cluster with a few heartbeats](stolen-station-heartbeats.md)
- [A stolen station could make two members that start without the coordinators give up their log](stolen-station-inflates-a-saved-view.md)
- [A stolen station could tell a merger that any group's link was full](stolen-station-narrows-links.md)
- [While one coordinator was down, a stolen station could mislead the other two about whether they may go on](stolen-witness-is-believed.md)
- [etcd's port kept any number of connections without a certificate](unlimited-connections-to-etcd.md)
- [Without TLS, a web page could stop all three coordinators](web-page-stops-coordinators.md)
- [Webhooks with a space in the query, or a disguised dot segment, were accepted](webhooks-with-hidden-segments.md)
- [The name of a GTFS feed's lease showed its path](a-lease-showed-its-feeds-path.md)
- [One token can fill the list of sources](one-token-can-fill-the-list-of-sources.md)
- [A flood through the staff's proxy stops their sign-ins](a-flood-through-a-proxy-stops-sign-ins.md) **Open.**
- [A stolen former member can forge a frame that has no chain](a-former-member-can-forge-a-frame-without-a-chain.md) **A limit.**
- [A banned station that ran on was still believed](a-banned-station-was-still-believed.md)
- [A cluster that was restored from a backup accepted a banned station](bans-were-in-no-backup.md)
- [A token that may manage could empty the audit log](a-managing-token-can-empty-the-audit-log.md)
- [A full audit log drops old entries, or refuses others' changes](a-full-audit-log-drops-or-refuses.md)
- [A search of the audit log did not say that the store had failed](an-audit-search-hid-a-failing-store.md)
- [Audit files that went were not written again](audit-files-that-went-were-not-written-again.md)
- [A subscriber that resumed after deletions crashed the gateway](a-resumed-stream-crashed-the-gateway.md)
- [An answer's status shows a lone vehicle under the floor](a-status-shows-a-lone-vehicle.md)
- [A vehicle's id went into a station's log](a-topic-put-an-id-in-the-log.md)
- [Access outlasts its removal](access-outlasts-its-removal.md)
- [Gateways that restarted never asked about a session](restarts-put-off-the-check-of-a-session.md)
- [A provider's restart ended every session](a-providers-restart-ended-every-session.md)
- [A person's tokens outran their revocation](a-persons-tokens-outran-their-revocation.md)
- [After three coordinators became five, nodes that were not restarted were cut off](added-coordinators-were-strangers.md)
- [All users of a machine could read the archive](all-users-could-read-the-archive.md)
- [ID tokens of another client, or with an unverified address, were accepted](doubtful-id-tokens-were-accepted.md)
- [Jobs outlived their token, and went to the next of its name](jobs-outlived-their-token.md)
- [One address could stop all sign-ins](one-address-could-stop-all-sign-ins.md)

## Hang

- [`Sender.Connect` waited for as long as one station was silent](connect-waited-for-a-silent-station.md)
- [A full store held back the alerts that it had](a-full-store-held-back-the-alerts-that-it-had.md)
- [Disks filled while no coordinator led, and the group never saved again](disks-filled-while-no-coordinator-led.md)
- [Digests expired within a long resend horizon, and a restart never ended](digests-expired-within-the-resend-horizon.md)
- [A group whose disks had all filled never saved again](full-disks-stopped-a-group-for-good.md)
- [A replaced coordinator that ran again kept nodes from the leader](a-replaced-coordinator-kept-the-nodes.md)
- [A subscription that was left deadlocked a later call in Python](a-subscription-that-was-left-deadlocked-python.md)
- [A leader that failed to hand over waited twice as long to try again](a-failed-hand-over-was-forgotten.md)
- [A coordinator that returns and dies again can leave the other two without a leader](a-coordinator-that-dies-again-strands-the-others.md)
- [Large rules held up everybody's alerts](large-rules-held-up-all-alerts.md)
- [A coordinator with a full disk called the others out of Raft](a-full-coordinator-called-the-others-out-of-raft.md)
- [A router that was cut off from the coordinators missed a writer's return](a-router-missed-a-writers-return.md)
- [One machine's clock dated an epoch an hour ahead](one-machines-clock-dated-an-epoch.md)
- [A change of the witnesses that could not end stopped all changes of queries](a-change-of-witnesses-never-ended.md)
- [Changing a query left windows with neither an answer nor a gap](a-change-skipped-windows.md)
- [The drain of a station whose log had gone on beyond a cut waited until its frames expired](a-drain-waited-for-disputed-frames.md)
- [While the authority was changed, a station could be cut off from its peers](a-former-authority-cut-a-station-off.md)
- [A gateway that started before the stations gave up an hour of future windows](a-gateway-took-the-centres-clock.md)
- [East of Greenwich, Python's `watch` hung on a time without a zone](a-time-without-a-zone-hung-a-watch.md)
- [The seconds of a log that was stopped before it began stayed `incomplete` for ever](a-later-transfer-kept-a-stopped-log-from-beginning.md)
- [A member that had missed a station's return ignored it as leader, and the group could hang](a-member-missed-a-stations-return.md)
- [Members that were emptied in turn could not tell which readings were saved](emptied-members-forgot-what-was-saved.md)
- [Members that get old disks in turn cannot tell which readings were saved](old-disks-in-turn-forget-what-was-saved.md)
- [A writer that died cannot answer resends from its last sealed second](a-dead-writer-doubts-its-last-second.md)
- [New disks beside seconds in doubt left resends unknown](new-disks-forgot-resends-beside-seconds-in-doubt.md)
- [After an overload, a sender's resends waited behind its backlog until it gave them up](a-resend-waited-behind-a-backlog.md)
- [One silent member kept the others from taking a former member's last copies](a-silent-member-kept-the-last-copies-unused.md)
- [A stopped log waited for a dead grantor without end, and resends stayed `unknown`](a-stopped-log-waited-for-a-dead-grantor.md)
- [A superseded station that waited for the coordinators went on acting as a leader](a-superseded-station-went-on-leading.md)
- [A question whose gateway had died kept restarted mergers unhealthy for minutes](an-answered-question-kept-mergers-unhealthy.md)
- [A coordinator with another cluster's folder made a node refuse every token](another-clusters-coordinator-revokes-tokens.md)
- [Another query under a lost one's id had its first windows skipped, with no gap](another-query-under-a-lost-ones-id.md)
- [A coordinator that had caught up was not taken back into the in-sync set until the next write](distant-coordinator-stayed-out-of-sync.md)
- [A group waited for an operator after an emptied voter had lost its seat](emptied-voter-without-a-seat.md)
- [A new leader dated queries by the first heartbeats that it read](first-heartbeats-dated-queries.md)
- [Slots had no owner after all three members forgot that they had adopted them](forgotten-adoption-leaves-slots-without-an-owner.md)
- [A full etcd stopped the coordinators for good, and an outside one was never compacted](full-etcd.md)
- [When a query's generation went back, the Go and Python clients dropped all its answers for ever](generation-goes-back.md)
- [After old copies were put back, a group waited for ever for a station that had been retired](old-copies-waited-for-a-retired-station.md)
- [One station that had not heard of a token stopped a sender for good](one-stale-station-stopped-a-sender.md)
- [A steady trickle of old resends had the logs searched without end, and some resends never got a final status](resends-never-settled.md)
- [Once half of the city file's stations were retired, the loss of one coordinator stopped all writes](retired-stations-stay-witnesses.md)
- [`Sender.Send` never returned if a reading with a wrong date had once been `unknown`](send-never-returned-for-a-wrong-date.md)
- [On cores that were nearly full, shedding caused resends that kept it going, and half of the readings were lost to it](shedding-kept-itself-going.md)
- [A new leading coordinator whose commits were slow gave no leases](slow-commits-withheld-every-lease.md)
- [After a restart without coordinators, groups whose three stations were all up never served](station-with-an-old-view-waited-for-coordinators.md)
- [With the centre's clocks ahead, a new or changed query was silent for as long](the-centres-clock-dated-queries.md)
- [Connections that waited for their token's rate kept every other token out](throttled-connections-lock-others-out.md)
- [Readings of the seconds in which a successor waited for its destinations stayed `unknown` on every resend](unknown-while-a-successor-waited.md)
- [A coordinator that nodes or gateways could not reach led for as long as its etcd port worked](unreachable-leader.md)
- [The coordinators accepted more queries than a view could carry](view-outgrows-a-message.md)
- [A copy of a log counted as done when it was cut short, or only in memory](a-copy-of-a-log-was-cut-short.md)
- [One flipped bit in the launcher's files kept a machine's nodes down](a-damaged-file-stops-the-launcher.md)
- [A station with a full disk kept its seats, and counted as a copy](a-full-disk-counted-as-a-copy.md)
- [A log that reached its quota never sealed again](a-full-log-never-sealed.md)
- [A group whose three members have all moved saves nothing for an hour](a-group-that-has-moved-waits-for-its-autonomy.md) **Open.**
- [On two machines a group depends on one of its members, and on one of several nothing is saved](no-stand-in-while-a-third-machine-is-down.md) **Open.**
- [An epoch whose members were lost in its hand-over kept stations unhealthy for good](an-ended-epoch-was-never-fenced.md)
- [A station that could only send kept its seats](a-station-that-could-only-send-kept-its-seats.md)
- [A station that returned during a hand-over to its stand-in lost its seats](a-returning-station-lost-its-seats-to-its-stand-in.md)
- [Hand-overs made sound stations lose their seats](hand-overs-made-stations-lose-their-seats.md)
- [A replaced coordinator that started again ousted its replacement](a-replaced-coordinator-ousted-its-replacement.md)
- [A folder that hung held questions for ever](a-hung-folder-hung-questions.md)
- [A late message blocks an MQTT 3.1.1 client that keeps its session](a-late-message-blocks-an-mqtt-3-session.md) **A limit.**
- [One message of over 256 KiB cut off a whole fleet's MQTT bridge](one-large-message-cut-off-a-bridge.md)
- [A new layout needs room for every window twice](a-new-layout-needs-room-for-every-window-twice.md)
- [A new layout suspended every query of a merger that was 60% full](a-new-layout-suspended-every-query.md)
- [A new leader could not choose between two stations' clocks](a-new-leader-cannot-choose-between-two-clocks.md) **Open.**
- [A young cluster's questions waited for a store that hung](a-young-clusters-questions-waited-for-the-store.md)
- [Clocks that leap and come back stop the saving for as long as the leap](clocks-that-leap-stop-the-saving.md) **Open.**
- [Stations whose slow clocks are put right stay slow until the centre's are](stations-stay-slow-with-the-centre.md) **Open.**
- [A false leap that the senders shared was followed](a-leap-that-senders-shared-was-followed.md)
- [Stations whose clocks were put right in turn kept each other slow while no coordinator led](stations-put-right-in-turn-kept-each-other-slow.md)
- [A station with an empty disk is unhealthy for minutes on narrow uplinks](an-empty-disk-fills-slowly-over-narrow-uplinks.md) **A limit.**
- [Emptied stations did not copy the logs from before an upgrade](emptied-stations-did-not-copy-logs-from-before-an-upgrade.md)
- [Subscriptions ended for good at their own token's limits](limits-ended-subscriptions.md)
- [While the archive waits for one group, all stations keep their frames](one-group-makes-all-stations-keep-their-frames.md)
- [One cut-off member of an outside etcd left no leader](one-member-of-an-outside-etcd-stopped-all.md)
- [A backfill that waited for a dead group stopped all others](one-waiting-backfill-stopped-the-others.md)
- [A bin that waited stopped a network's backfill](a-waiting-bin-stopped-a-networks-backfill.md)
- [A few readings with a wrong date kept the Python sender from recovering after an outage](python-resent-a-wrong-date-for-ever.md)
- [A station that had lost its seats for lagging did not get them back](seats-that-were-lost-for-lagging-never-came-back.md)

## Late answers

- [A disk that stays slow delays answers again and again](a-slow-disk-is-tried-again-and-again.md) **Open.**
- [A station reads and checks whole frames to give one street](a-fetch-of-one-street-reads-whole-frames.md) **Open.**
- [A whole piece of the archive waited for seconds that could not bear on it](a-whole-piece-waited-for-earlier-doubt.md)
- [Windows over an outage wait for a shard's move](an-outage-during-a-move-waits-for-the-move.md)
- [A writer that returned packed its first frame by old orders](a-returning-writer-packed-by-old-orders.md)
- [A closed epoch still awaited a member](a-closed-epoch-still-awaited-a-member.md)
- [With a long first grace, each resolution reached Alertmanager 10 or 20 s late](a-long-grace-held-resolutions-back.md)
- [A gateway that could not reach the webhook kept the duty of alerts](an-owner-cut-off-from-the-webhook-kept-the-alerts.md)
- [Shedding outlasts a cut by 10 s](shedding-outlasts-a-cut.md)
- [A rule was judged by a query that had been changed](a-rule-was-judged-by-an-old-query.md)
- [A restarted member is of no use to its group for 5 s](a-restarted-member-waits-for-a-hand-over.md) **A limit.**
- [A close ends a long first grace](a-close-ends-a-long-first-grace.md)
- [A close that does not resume its epoch ends a grace early](a-close-without-resumption-ends-a-grace.md) **Open.**
- [A resumed epoch held up the next hand-over](a-resumed-epoch-held-up-a-hand-over.md)
- [Missing bins wait behind those that are in doubt](remakes-wait-for-seconds-in-doubt.md) **Open.**
- [A group can save nothing for 6 s after its members have returned](an-outage-outlasts-its-members-return.md)
- [A reading of a second in doubt holds up the acknowledgement of its batch](a-second-in-doubt-holds-up-a-batch.md)
- [A frame waits for one particular backup](a-frame-waits-for-the-backup.md) **Open.**
- [A store that had gone back ran ahead, and the right one then raised the alarm](a-store-that-had-gone-back-ran-ahead.md)
- [A writer that heard nothing kept its place](a-deaf-writer-kept-its-place.md)
- [A writer took more than its uplink carries](a-writer-took-more-than-its-uplink-carries.md)
- [A new query had no answer for as long as many others kept coming](new-queries-held-up-each-others-backfill.md)
- [An overload went on after its peak had ended](an-overload-outlasted-its-cause.md)
- [A leader whose uplink was full lost its lead](a-full-uplink-deposed-its-leader.md)
- [Beside a dead member, a group whose uplink was full could save nothing for over 15 s](a-full-uplink-beside-a-dead-member.md)
- [After a reboot beside a dead member, saving resumed in 18 to 20 s and not in 15](a-reboot-delayed-a-successor.md)
- [A centre that starts while every station is down gives its gaps late](no-gaps-until-a-station-reports.md) **A limit.**
- [A query that was dated ahead had no windows until that time came](queries-dated-ahead-stay-so.md) **A limit.**
- [New fetches could keep a retry waiting for ever](new-fetches-starved-a-retry.md)
- [Frames are not copied from a substitute that left its group before the upgrade](a-substitute-from-before-the-upgrade-is-a-stranger.md) **A limit.**
- [Draining all of a group's stations made answers late or incomplete](a-drain-made-answers-late.md)
- [A slot transfer that the plan dropped at once made an answer a second late](a-dropped-destination-delayed-an-answer.md)
- [A flood of JSON made answers late or `incomplete`](a-flood-of-json-delays-answers.md)
- [A reading that came after the grace could hold its second's frame up for a further commit](a-frame-waited-for-two-commits.md)
- [A gateway that started from an old copy answers newer queries only about 12 s after a leader is back](a-gateway-on-an-old-copy-joins-late.md)
- [With `commit_ms` 1000, the loss of a merger made an answer take 2.1 s](a-lost-relay-costs-a-round.md)
- [Small queries kept the memory of a catch-up](a-catch-up-left-long-lists.md)
- [After a restart of well-filled mergers, large queries kept getting gaps](a-restart-suspended-large-queries.md)
- [After a restart, large queries that had grown to fill a merger did not all come back](a-restart-suspends-queries-that-had-grown.md)
- [A sudden rise in demand had live readings shed, though the cores could just bear it](a-rise-in-demand-that-fits-is-shed.md)
- [A station with a stated uplink shed healthy groups' readings while a successor's other voter was off](a-silent-voter-had-other-groups-shed.md)
- [After every clock had stepped back by 8 s, 48 windows were `incomplete`](all-clocks-step-back.md)
- [A merger that waited for a core deferred and suspended cheap queries](busy-cores-made-queries-seem-slow.md)
- [A patient query waited for windows whose readings had expired](expired-readings-held-up-a-patient-query.md)
- [The answers of a new cluster's first seconds came half a second late](first-subscriptions-were-ignored.md)
- [Queries that grew got steady ones suspended, and these did not come back](growing-queries-got-steady-ones-suspended.md)
- [Thousands of windows that grew in one second delayed other queries' answers](growing-windows-delayed-other-answers.md)
- [Frames that trickled in multiplied a large query's cost](late-frames-made-queries-seem-slow.md)
- [One group with wrong clocks made queries incomplete all over the city](one-group-led-a-mergers-time-away.md)
- [One reader shut all others out of history](one-reader-takes-the-store.md)
- [When a narrow link narrowed further, mergers fetched frames that were only in its queue](queued-frames-were-fetched-too.md)
- [Readings that were redirected after their last round could be late](redirected-readings-waited-for-the-seal.md)
- [Every station replaced a file for each change of a query, which took cores that readings needed](witnesses-replaced-a-file-for-each-change.md)

## Misleading output

- [The page's Travel tab and alerts showed other things than they said](page-travel-and-alerts-misled.md)
- [The seconds that a leap of all clocks skipped are answered as `empty`](seconds-that-a-leap-skipped-are-empty.md) **Open.**
- [A coordinator that had just stopped could not be moved](a-coordinator-that-had-just-stopped-could-not-be-moved.md)
- [A restarted merger was healthy before it had caught up](a-merger-was-healthy-before-it-had-caught-up.md)
- [A node that was long dead could not be forgotten just after a change of leader](a-dead-node-could-not-be-forgotten-under-a-new-leader.md)
- [The page's list of alerts kept a place's old name](the-alerts-kept-a-places-old-name.md)
- [A deposed leader named honest stations as ones to ban](a-deposed-leader-blamed-honest-stations.md)
- [The alert for a road that emptied after a jam blamed an outage](an-emptied-road-was-called-an-outage.md)
- [A member that never stopped was unhealthy beside seconds in doubt](a-steady-member-was-unhealthy-beside-seconds-in-doubt.md)
- [A writer that dies loses the count of what it shed past its mark](a-writer-takes-a-count-past-its-mark-with-it.md)
- [Old copies can call a saved reading late, if only a grantor knows better and it stays silent](a-silent-grantor-is-waited-for-only-briefly.md) **A limit.**
- [A merger refused the frames that it had asked a former member for](a-former-members-reply-was-refused.md)
- [`observed` was too low for one second, 10 s after all faults had healed](a-healthy-router-was-taken-to-be-held-up.md)
- [`history compare` accepted `--above` and showed nothing of it](compare-ignored-above.md)
- [A heavy query over a lost group got gaps for lack of CPU on an idle merger](a-lost-group-looked-like-a-lack-of-cpu.md)
- [A station that was paused beyond the retention passed for a stolen one](a-long-pause-passed-for-a-theft.md)
- [A merger whose view was behind took a new member for a stranger](a-merger-took-a-new-member-for-a-stranger.md)
- [A restarted station that had lost its seat was healthy while its group had only two voters](a-replaced-station-was-healthy-too-soon.md)
- [A merger that had restarted took a former member for a stranger](a-restarted-merger-took-a-former-member-for-a-stranger.md)
- [`--step 1d` left out the last day if the clocks had gone forward in the period](daily-steps-dropped-the-last-day.md)
- [The review took a deleted query's last gap for a missed window](a-deleted-querys-last-gap-failed-the-review.md)
- [A deletion was acknowledged, and the query or rule stayed, if another client changed it at that moment](deletion-beside-a-change.md)
- [`gridline gtfs --station` dropped its token unless `--api` was given too](gtfs-station-flag-dropped-the-token.md)
- [A healthy station's /healthz said "catching up" now and then](healthy-station-said-catching-up.md)
- [/healthz said "no leader" during a planned transfer of leadership](no-leader-during-a-hand-over.md)
- [`observed` was sometimes too low long after a full uplink and a dead member had healed](observed-low-after-a-full-uplink.md)
- [The Python sender counted long-past refusals of its token](old-refusals-stopped-a-python-send.md)
- [With a long grace, the Live tab never showed a figure](page-ignored-the-grace.md)
- [`gridline query change` could not change the patience, the name or the limit, though the documents said so](query-change-lacked-three-fields.md)
- [A collection could register a query with the id `/`, which could not be deleted](query-named-slash.md)
- [A query that was made just after lost commits could get a smaller key than a lost one, and subscribers missed its windows](query-with-a-smaller-key.md)
- [A subscriber could get a replaced query's windows after those of its successor, and some windows twice](replaced-generation-came-back.md)
- [A token that revoked itself could be told that it was refused](self-revocation-looked-refused.md)
- [A stolen station could set any cell's count and speed in `/v1/cells`](stolen-station-paints-cells.md)
- [A streets file that a GIS had saved was refused, and `up` did not start](streets-file-from-a-gis-was-refused.md)
- [One stretch that passed outside a corner of the city stopped `add-routes`](stretch-round-a-corner-stopped-add-routes.md)
- [A running stream gives a query's windows again when the coordinators lose its deletion](undone-deletion-repeats-windows.md)
- [A query's first window ended seconds before it was made](waiting-heartbeats-set-the-time-back.md)
- [A station that woke from a pause called good readings `early`](woken-station-called-readings-early.md)
- [A token that repeated another's query was told that it was the owner](wrong-owner-of-a-repeated-query.md)
- [A later network with the same name hid a deleted query's history](a-later-network-hid-a-deleted-querys-history.md)
- [A new owner of the alerts names judged windows as missed](a-new-owner-names-judged-windows-as-missed.md) **Open.**

## Other broken promises

- [`apply` never agreed with a map whose ids were kept](apply-never-agreed-with-kept-ids.md)
- [A batch that waited in the Go sender kept its whole call in memory](a-waiting-batch-kept-its-whole-call.md)
- [A request held every map of its period](a-request-held-every-map-of-its-period.md)
- [A remake needed all its maps at once](a-remake-needed-all-its-maps-at-once.md)
- [A national datum stopped the gateway](a-national-datum-stopped-the-gateway.md)
- [A Kafka export exited at its start if the dead broker's port was forwarded](a-kafka-export-did-not-wait-behind-a-forwarder.md)
- [A damaged map was copied, and blocked its own mending](a-damaged-map-was-copied-and-blocked-its-mending.md)
- [Each change of writer rebuilds the index of repeats, and the lead goes back too soon](a-change-of-writer-rebuilds-the-index.md) **Open.**
- [A surge of late readings makes both mergers drop nearly every window at once](a-surge-drops-every-open-window-at-once.md) **Open.**
- [A restarted merger counts a network's windows again from the stations](a-restarted-merger-counts-a-network-again.md) **Open.**
- [One tab in a street's name, and no network could be made](tab-in-a-street-name.md)
- [Removed machines rejoined under their systemd unit](removed-machines-rejoined-under-systemd.md)
- [Refused maps were stored, past the token's quota](refused-maps-were-stored.md)
- [Pieces of a query that a gateway did not know starved the others](pieces-of-an-unknown-query-filled-the-window.md)
- [A list or a ranking of a period has today's segments](past-lists-have-todays-segments.md) **Open.**
- [A network's old maps were in no budget](old-maps-were-in-no-budget.md)
- [A coordinator with an old folder does not find the others that have moved](moved-coordinators-are-not-found.md) **Open.**
- [Adding late_s to a city file stopped the coordinators](late-s-changed-a-fixed-default.md)
- [With Helm, fewer coordinators left no leader, and more never joined](fewer-coordinators-in-helm-left-no-leader.md)
- [Coordinators were named by their places in a list](coordinators-were-named-by-their-places.md)
- [Remembered names kept machines from starting](remembered-names-kept-machines-from-starting.md)
- [A machine with an empty disk misnumbered the coordinators](an-empty-machine-misnumbered-the-coordinators.md)
- [An old store was served beside stations that knew better](an-old-store-was-served-beside-stations-that-knew-better.md)
- [A coordinator with the old program waited for ever after the finalizing](an-old-coordinator-waited-after-finalizing.md)
- [An export's last write reached Kafka after its successor's](an-ended-export-went-on-writing.md) **Open.**
- [With TLS, a slow clock kept a node out](a-slow-clock-kept-a-node-out-with-tls.md)
- [A shorter list of coordinators was refused while none led](a-shorter-list-of-coordinators-was-refused.md)
- [A rule or stream on a changed street went silent](a-rule-on-a-changed-street-went-silent.md)
- [A refused removal had already removed a coordinator](a-refused-removal-had-removed-a-coordinator.md)
- [A raise of `late_s` emptied a network's windows](a-raise-of-late-emptied-a-networks-windows.md)
- [A put of a map changed what it was not told to](a-put-changed-what-it-was-not-told-to.md)
- [Changing the root token cut the gateways off from the leader](a-new-root-token-cut-gateways-off.md)
- [A new leader called healthy stations down](a-new-leader-called-healthy-stations-down.md)
- [A new cluster's first windows went unjudged, and the receiver was not told](a-new-clusters-first-windows-went-unjudged-in-silence.md)
- [A map was acknowledged with one copy](a-map-was-acknowledged-with-one-copy.md)
- [A restarted Kafka export misread where its topic ended](a-kafka-export-misread-its-topic.md)
- [A Kafka export exited if Kafka was down when it started](a-kafka-export-did-not-wait-at-its-start.md)
- [A replica that hung hid an export's last write from its successor](a-hung-replica-hid-an-exports-last-write.md)
- [A damaged map in the store was never mended](a-damaged-map-was-never-mended.md)
- [A merger that was cut off went on with the old map](a-cut-off-merger-went-on-with-the-old-map.md)
- [A closed street's history was refused](a-closed-streets-history-was-refused.md)
- [With TLS, coordinators whose clocks are all days behind elect no leader](slow-clocks-of-all-coordinators-leave-no-leader-with-tls.md) **Open.**
- [After an outage, a new leader calls running nodes down for a moment](a-late-leader-calls-running-nodes-down.md) **Open.**
- [With TLS, a clock past the end of the certificates keeps a node out](a-clock-past-the-certificates-keeps-a-node-out.md) **Open.**
- [A network's bin kept each of its steps apart](a-bin-kept-each-of-its-steps-apart.md)
- [One token's dense maps starved the city's own network, and cost it nothing](dense-maps-starved-the-other-networks.md)
- [One token could take all networks, queries on them and rules with selectors](a-token-could-take-every-network.md)
- [A retired group held up every later raise of `late_s`](a-retired-group-held-up-every-raise.md)
- [A raise of `late_s` made expired readings `unknown`](a-raise-made-expired-readings-unknown.md)
- [After a raise of `late_s`, one dead station made the others unhealthy](a-raise-and-a-dead-station-made-the-others-unhealthy.md)
- [The first episode of a long outage was posted among later ones](the-first-episode-of-an-outage-lost-its-turn.md)
- [A removed history got its last bins back](late-bins-brought-a-removed-history-back.md)
- [Seats move after all stations are healthy](seats-move-after-all-are-healthy.md) **Open.**
- [An absent store got a network's query suspended](an-absent-store-suspended-a-networks-query.md)
- [After a long outage, bins waited for the hourly mending](bins-waited-for-the-hourly-mending.md)
- [A rotten file of the archive hid readings that the stations still had](a-rotten-file-hid-what-the-stations-had.md)
- [Bins that were left to the archive were lost without a notice](bins-that-were-left-to-the-archive-went-unannounced.md)
- [A coordinator's check of its disk erased its vote](a-check-of-the-disk-erased-a-vote.md)
- [An `up` that failed counted as the city's first cluster](a-failed-up-counted-as-a-cluster.md)
- [A change that a gateway heard of late took its streams back](a-change-heard-of-late-took-a-stream-back.md)
- [A client that cannot state its positions can skip a new query's first windows](a-client-without-positions-skips-a-new-querys-windows.md) **Open.**
- [A new client could make no rule at a gateway that had yet to be upgraded](a-new-client-could-make-no-rule-at-an-old-gateway.md)
- [An hour without a usual speed ended a jam's alert](a-new-hour-ended-a-jam.md)
- [A move to a new cluster left alerts firing in silence](a-move-left-alerts-firing.md)
- [After a table was cut short, a gap covers a window that some segments have](a-gap-covers-rows-of-a-table-that-was-cut-short.md) **Open.**
- [Python could not give a GeometryCollection as an area](python-refused-a-geometry-collection.md)
- [`--backfill` ignored the time zone](a-backfill-ignored-the-zone.md)
- [A backfilled query could not be restored without an archive](a-backfilled-query-needed-an-archive-for-good.md)
- [A backlog on one partition held up a standing queue on another](a-backlog-held-up-a-standing-queue.md)
- [A banned station stayed silent for good](a-banned-station-stayed-silent.md)
- [A distant station that begins to feed a group is called silent](a-new-distant-feeder-is-called-silent.md)
- [A cluster that stood by adopts too few bins](a-cluster-that-stood-by-adopts-too-few-bins.md)
- [A cut-off district loses readings in spite of later graces](a-cut-off-district-loses-kept-readings.md) **Open.**
- [An export could not be resumed once one of its queries was deleted](a-deleted-query-kept-an-export-from-resuming.md)
- [A query that matched again repeated a window after a failover without positions](a-window-came-in-two-gaps.md)
- [A gap told of a deletion that had not happened](a-gap-told-of-a-deletion-that-never-was.md)
- [A file's only line lost its `width_m` and `mixed_with`](a-lone-feature-lost-its-properties.md)
- [A long group number never matched](a-long-group-number-never-matched.md)
- [One of three machines that is rebooted twice is unhealthy for five minutes](a-machine-that-flaps-is-unhealthy-for-five-minutes.md)
- [A mask can cost other queries their answers](a-mask-can-cost-other-queries-their-answers.md)
- [A gateway that started after a deletion gives no gap for that query](a-new-gateway-knows-no-deleted-query.md)
- [A new label started a hold time again](a-new-label-restarted-a-hold-time.md)
- [A new leader could make the page say that speeds had stopped](a-new-leader-made-the-page-say-that-speeds-had-stopped.md)
- [After one reboot, both mergers of a pair stayed on one machine](a-pair-of-mergers-stayed-on-one-machine.md)
- [A proxy's 404 ended a subscription as if its queries were deleted](a-proxy-ended-a-subscription.md)
- [A query that was deleted, replaced or relabelled left windows with neither an answer nor a gap](a-query-left-its-stream-without-a-gap.md)
- [A query that matched a selector again repeated windows](a-query-that-matched-again-repeated-windows.md)
- [A second that is not in doubt can wait for a dead pair](a-recorded-second-waits-for-a-dead-pair.md)
- [A plain restart had its groups read their logs back, and shed live readings](a-restart-read-every-log-back.md)
- [A station that returned took the lead before it had the arrivals](a-returning-home-led-without-the-arrivals.md)
- [A rule and a change of its query both passed](a-rule-and-a-change-both-passed.md)
- [A rule whose query was gone stopped `apply` and `restore`](a-rule-without-its-query-stopped-apply.md)
- [A sign-in spent its code on a guess](a-sign-in-spent-its-code-on-a-guess.md)
- [A silent district kept other groups from being fetched](a-silent-district-held-the-places-for-fetches.md)
- [A station that had not heard of an added grace named too early a one](a-stale-station-named-too-early-a-grace.md)
- [A writer that heard no coordinator cost its group 4 s of readings](a-writer-that-heard-no-coordinator-was-fenced.md)
- [While loans changed, readings that came 200 ms before the seal were late](a-wrong-guess-of-the-owner-came-back-too-late.md)
- [The path of a bucket's endpoint was dropped](an-endpoints-path-was-dropped.md)
- [An import cannot replace a recorded bin that has lost an addition](an-import-cannot-finish-a-recorded-bin.md)
- [An export's rows state no area](an-export-states-no-area.md)
- [The floor in a query of 0.8.0 was taken for its own `min_count`](an-old-querys-floor-is-taken-for-its-own.md)
- [A stream stayed open and unread after a grace was added](an-outdated-stream-went-deaf.md)
- [An overloaded station's MQTT refusal had no status](an-overloaded-refusal-had-no-status.md)
- [Answers pause while the coordinators of `gridline machine` are changed](changing-the-coordinators-restarts-their-machines.md)
- [A stream of columns stated no area](columns-stated-no-area.md)
- [Every coordinator could be drained](every-coordinator-could-be-drained.md)
- [Results that had been fetched kept their token's large requests out](fetched-results-kept-requests-out.md)
- [Fitting a road of many laps kept cores busy after its caller had gone](fitting-laps-kept-cores-busy.md)
- [GeoJSON by hour did not name the hour](geojson-by-hour-did-not-name-the-hour.md)
- [Going back changed a place's limit](going-back-changed-a-places-limit.md)
- [An import refused good files](good-files-were-refused.md)
- [An import for many districts took several times its 1 GB](import-took-gigabytes.md)
- [Kept readings waited behind those of seconds in doubt](kept-readings-waited-behind-seconds-in-doubt.md)
- [A body over a token's limit got a broken connection in place of 413](large-body-broke-the-connection.md)
- [One unreadable piece stopped the compaction of all later stations](one-bad-piece-stopped-compaction.md)
- [A resend is unknown while both logs of its second are away](only-the-pair-can-settle-a-resend.md) **Open.**
- [Only the machine that saved a second alone can settle its resends](resends-stay-with-the-machine-that-saved-alone.md) **Open.**
- [A lost machine could not be drained if only two stations were left](a-lost-machine-could-not-be-drained.md)
- [An ack's code may not count a grace that is being added](an-ack-may-not-count-an-added-grace.md)
- [`add-streets` with other flags marked good streets as mixed](other-flags-marked-streets-as-mixed.md)
- [Pages in order of size lost and repeated queries](pages-by-size-lost-queries.md)
- [History's files hold repeated and masked bins](raw-files-hold-repeats-and-masked-bins.md) **A limit.**
- [`restore` added a grace, and refused the queries that use it](restore-refused-the-grace-that-it-had-added.md)
- [`apply` never finished when two rules changed places](rules-could-not-change-places.md)
- [On SeaweedFS the first day of each request was missing](seaweedfs-hid-the-first-day.md)
- [An import for many exact streets stopped at a token's limit of files](small-batches-used-up-a-days-files.md)
- [A GTFS bridge that starts holds the reports of a feed that follows the standard](a-bridge-that-starts-holds-good-reports.md)
- [An import ended when a small gateway was busy](an-import-ended-at-a-busy-gateway.md)
- [Standing vehicles miss the first grace while a Kafka source looks for their headings](standing-vehicles-miss-the-first-grace.md)
- [The audit log left out what changed in a large query](the-audit-left-out-a-large-querys-change.md)
- [The page's lists did not say what a figure was](the-pages-lists-did-not-say-what-a-figure-was.md)
- [A station that waited for a hand-over lost its seats for lagging](waiting-for-a-hand-over-counted-as-lagging.md)
- [Mending took a note that it could not read for none](what-could-not-be-read-passed-for-absent.md)
- [A zone could not follow a time without colons](zone-after-a-time-without-colons.md)
- [`apply` refused a rule that got a selector while its query changed percentile](apply-refused-a-rule-that-got-a-selector.md)
- [Mergers that could not answer took over from those that could](mergers-that-were-cut-off-took-over.md)
- [A merger was healthy without hearing its cells' borrowers](a-merger-was-healthy-without-its-borrowers.md)
- [A backfill was not made again after the store was put back from a backup](a-backfill-was-not-made-again-in-an-older-store.md)
- [Gateways read a whole grace of frames to see whether the cluster was idle](the-idle-probe-read-a-whole-grace.md)
- [Idle time that no gateway noted is not adopted](idle-time-that-nobody-noted.md)
- [A mask costs answers to a home that lent at another time](a-mask-costs-a-former-lender-its-answers.md) **Open.**

## Faulty test

- [The check of cut-offs gave up on a cluster that it had stopped](a-check-gave-up-on-a-stopped-cluster.md)
- [Tests changed a store that a gateway was using](tests-changed-a-store-that-was-in-use.md)
- [A test's shift of the clock crashed a node](a-shift-of-the-clock-crashed-a-node.md)
- [The station that an upgrade's test keeps away had time to report](an-absent-station-had-time-to-report.md)
- [The checks from outside took a starting node for a dead one](a-starting-node-was-taken-for-dead.md)
- [The test of the skipped sync could end before the bug had cost a reading](a-mutants-run-could-end-too-early.md)
- [The simulation expected a replaced group to know a second from before its new log began](check-of-a-replaced-log-ended-too-soon.md)
- [CI could pass on a full disk, and fail for a known bug in Python](ci-verdict-could-be-wrong.md)
- [A test of the coordinators' recovery asserted a speed under the race detector](copy-test-asserted-a-speed.md)
- [The test of `observed` asked about a window at the very limit of the future](observed-test-asked-too-far-ahead.md)
- [The test of privacy looked for a vehicle after it had rightly left the logs](privacy-test-searched-too-late.md)
- [The test of a release downloaded a package as it ran](release-test-needed-a-network.md)
- [The test that kills a whole cluster lost its ports to another test](restart-test-lost-its-ports.md)
- [The simulation demanded full health of a cluster with two stations left](the-simulation-demanded-health-of-two-stations.md)
- [A test of routing depended on the order of two dials](a-routing-test-depended-on-the-order-of-dials.md)
- [A mock webhook got another test's request](a-mock-webhook-got-another-tests-request.md)
- [The simulated operator looked for advice only once, during a vote](simulated-operator-looked-once.md)
- [A test of the GTFS bridge now and then never ended](a-mock-feed-kept-a-test-from-ending.md)
- [The simulation's subscriber filed the gap of a change under the wrong generation](simulated-subscriber-misfiled-a-gap.md)
- [CI printed "ok" for tests that it had skipped](skipped-tests-looked-passed.md)
- [Two seeded tests of the station passed only by the luck of their draws](station-tests-that-needed-lucky-draws.md)
- [The test of borrowed views never put back the old view](test-never-put-back-the-old-view.md)
- [Tests expected two coordinators to go on, though one of them might be out of sync](tests-killed-coordinators-out-of-sync.md)
- [Two tests of random faults silently ran one seed and none](tests-ran-too-few-seeds.md)
- [An upgrade's test failed once on overloaded cores](an-upgrades-test-starved-its-stations.md)
- [The checks excused too much](the-checks-excused-too-much.md)
- [Three tests assumed what the system does not promise](three-tests-assumed-too-much.md)
- [The HTTP tests' stand-in leader recorded no deletion](a-stand-in-leader-recorded-no-deletion.md)
- [The check of coverage took a hand-over for finished](the-check-of-coverage-raced-a-hand-over.md)
- [The simulation asked a deleted query for additions that were due after its deletion](the-simulation-asked-a-deleted-query-for-later-additions.md)
- [The simulation took a window for fault-free that still waited when a fault began](the-simulation-took-a-waiting-window-for-fault-free.md)
