# The journal

Why Gridline is as it is. An entry gives a problem, the options with their figures, the choice, and our wrong guesses.
They are listed in the order of the [tour](../docs/architecture.md). Designs that lost are in [experiments/](../experiments).
Older entries use words that have since been replaced: [Plain words and clear parts](plain-words.md) has the table.

## Where we started

| entry | decision |
|---|---|
| [The earlier prototype](earlier-prototype.md) | Its real fault was work in proportion to cells times queries, so nothing here may do that. |
| [Where the time goes](where-the-time-goes.md) | `city` is near its limit. `feeds` loses 120 ms after the grace, and its tail is short, so each node must be given less to do. |
| [The baseline](baseline.md) | Speed is measured against the first commit that ran end to end. |
| [Measurements of earlier versions](measurements.md) | Single runs at many commits could not be compared, so the documents now keep one table from one commit. |

## Counting: the main job

| entry | decision |
|---|---|
| [The sketch](sketch.md) | Counts by speed with a tally of error, because a bound must be certain and a window must subtract. |
| [Exact areas](exact-areas.md) | Border cells are clipped in integers. Snapping to cells breaks the bound. |
| [Filters, weights and the mean](filters.md) | A common filter gets tiles of its own; weighing by distance counts exactly and then rounds; the mean is a sum kept beside the sketch. |
| [Inner cells](tiles.md) | A pyramid of sorted speeds, which can be sampled, beat prefix sums. |
| [Border cells](clipping.md) | Query by query with vectors. Going cell by cell lost, and so did sub-cells. |
| [Clips with many edges](many-edges.md) | A raster decides most points, and a segment tree the rest. |
| [Compact windows](compact-windows.md) | Each window and pane takes the smallest form that holds it, and queries with one area share their panes. |
| [Frames without their empty cells](sparse-frames.md) | A frame names runs of cells, and has shares only for those with readings, so a country's map costs no more than its traffic. |
| [Steps](steps.md) | A small query that is refreshed seldom is built for many seconds at a time, no call visits every query, and a restarted merger copies its partner. |
| [Both mergers answer every query](sharing-a-pair.md) | Sharing the panes saves up to 6% of the cores and costs no failover time, but its bytes between zones cost more than that. |
| [When a merger stops waiting](waiting.md) | Build each query when its frames have come. If some stay away, build what is there and add the rest as an instalment. |
| [Later graces](later-graces.md) | Each grace is counted by itself, by the second in which it is due. Each one with readings costs a merger 0.15 cores, and speculative frames did not help. |
| [Counting on arrival](counting-on-arrival.md) | It replaced the graces. Small areas file each delayed reading under its second, and busy ones count exactly until it leaves. At full size that is quicker than six graces, on as many cores and more memory. |
| [The mergers at full size](mergers-at-full-size.md) | Work for new queries held up the main loop. With that mended `depot` has a p99 of about 590 ms, on cores that are seven times the roofline. |
| [An area stays open through a gap](staying-open.md) | One second without delayed readings closed a busy area, and the filing that followed kept a cluster overloaded. It also says why `depot` misses its aims. |
| [Backlogs](backlogs.md) | A second Kafka reader keeps live readings on time while a backlog drains. Senders had to cope with very many small batches. |
| [Untidy and late feeds](untidy-feeds.md) | A sweep 150 ms before the seal, two rounds for a short grace, arrivals that are the log's entries, and less work between a seal and its answers. |
| [Delayed readings at the stations](delayed-readings.md) | In 0.9.0 they were sorted on disk, and rid of repeats when their grace ended. |
| [Repeats on arrival](repeats-on-arrival.md) | The writer drops repeats by an exact index before it logs them. That writes three fifths of the bytes, in twice the memory. Cities without a `late_s` keep no arrivals. |
| [What a late feed costs a hub](late-hubs.md) | Fetches are cut from compressed frames, the index has slots and filters, and a second closes at its last commit. The aims for bytes are missed. |
| [Filling windows from history](history.md) | Old seconds take the way of live ones, and stations thin them for a lone query. |
| [The archive of readings](archive.md) | Mergers write one file for each station and span of due time, under a name that makes a repeat harmless. One committed second tells the stations what to keep. |
| [Months of history](bins.md) | A query sums its own panes into bins, and mergers compare the store with what it should hold. An eighth of the bound is kept for rounding bins. |
| [Imports that overlap](overlapping-imports.md) | An imported bin consists of parts, and the store keeps a fingerprint of each reading. What cannot be decided is refused. |
| [History's inputs](inputs-of-history.md) | A deleted query keeps its row until its bins are stored, and its definition is stored before any of them. What must be given up is announced. |
| [History by second of arrival](history-by-arrival.md) | A bin has an addition for each bin in which its readings can arrive. Old rows' links are shortened as they are read, or they would skip readings. |
| [One compactor](one-compactor.md) | One gateway does all background work on the store, and loses that duty if it cannot write. Its blocking code runs in the simulation as coroutines. |
| [Adding a few rows to large bins](adding-to-large-bins.md) | An import is cut into square pieces, since thin ones made a gateway decode the same files again and again. |
| [History in a new cluster](adopting-history.md) | A new cluster reads through to the old one's folder, up to the second of the move. Copying it had 27 bugs. |
| [A year of every street](history-sums.md) | Sums of hours, days and months are a cache that is named after the files of its bins. Tables are spooled, and answers use the streams' text. |
| [Importing 100 million readings](import-speed.md) | Rows wait in a file, and batches are made side by side. |
| [Zeros that stand for no value](placeholders.md) | A heading or a speed of 0 is believed unless the vehicle's own track and the rest of its source speak against it. |
| [Isolation](isolation.md) | Each query is timed, and one that overruns is stopped and put behind the others. Counting its cost beforehand was fooled in many ways. |
| [Isolation by counted cost](counted-cost.md) | The design before that, with what it taught about cutting capacity and pacing backfill. |
| [Territories](territories.md) | A query has one home, and only its panes cross a border. Moving the borders by cost was tried, and deleted. |
| [A query's first answer](first-answer.md) | It starts with the first window that is not sealed, even if that has ended. |

## Saving a reading

| entry | decision |
|---|---|
| [Ingest](ingest.md) | A station does not wake for each batch: it reads its sockets once a round. |
| [Lateness and identity](lateness-and-identity.md) | Only a committed log says saved or late, and repeats are dropped once, at the seal. |
| [Replication](replication.md) | Every start is suspect, so a member is mute until it has heard both fellows. |
| [The pair](the-pair.md) | Only a running process votes, in an epoch that the coordinators commit. A writer and a backup save each reading, and a spare takes over. |
| [The end of doubt](end-of-doubt.md) | A grant bounds how far back doubt reaches, an unused second lets it be given up without asking a merger, and a volume can stand for a machine. |
| [Epochs at the coordinator](epochs.md) | Each group is handed over, fenced and reopened on its own stations' reports. Seats change slowly, and the members of epochs quickly. |
| [Pairs against Raft](pairs-against-raft.md) | At full size they keep the p99 on about three quarters of the cores. Most of that gain is from deleting the witnesses. |
| [Deleting the Raft core](one-core.md) | What went, what had to stay, and the line counts. The tag `last-raft` has both cores. |
| [Opening later graces](opening-later-graces.md) | An old delayed reading arrives at its due second or at the upgrade, so stored cut-offs stay true. |
| [Upgrading from Raft](upgrading-from-raft.md) | Old logs are closed beside the epochs, on the evidence of all their voters. Old frames stay as they are, in no chain. |
| [Where the code for old data lies](old-data.md) | In `internal/upgrade`, and one `olddata.go` in each package that needs it. A single interface would have joined four unrelated ones. |
| [A review of the pair](pair-review.md) | Read against its invariants, and attacked where the model does not reach. Eight faults, none in the modelled protocol. |
| [The writer's station](the-writer.md) | Only the writer reads the entries. Anyone else who uses a log rebuilds the second, and compares it with the seal. |
| [Lost disks](lost-disks.md) | The coordinators record how far each log has come, and a group that has less gets a new epoch. |
| [Successor logs](successor-logs.md) | When a log must wait for a dead member, the other two stop it and start another on later seconds. |
| [One number, two histories](two-histories.md) | Each term skips ahead, an epoch is named by its first second, and a log's leader needs a lease. |
| [A power cut on separate machines](blackout.md) | Readings were saved again after 19 s, once a fault that one machine had hidden was fixed. |
| [Fencing a station](fencing.md) | Each start has a higher run number, which both peers save before the member counts. |
| [The cost of a round](rounds.md) | The largest cost was Go's scheduler waking up, not Raft. |
| [Two rounds a second](station-cpu.md) | Rounds cross the city, and the seal needs none of its own. Six cores are still too few. |
| [From the grace to the frame](seal-path.md) | Holding verdicts back to hurry frames gained nothing. |
| [Ahead of the seal](ahead-of-the-seal.md) | A draft of the frame goes early, which takes the disks off the answer's way. |
| [Late inside the grace](late-inside-the-grace.md) | A notice binds a new leader only if it was pinned, 50 ms before the seal. |
| [Slow seconds](slow-seconds.md) | The merger's collections, and all that was done for the first time in the first second. |
| [Starved hosts](starved-hosts.md) | Stations shed readings for waits that others caused, and a stand-in sealed without its paused home. Both are mended. |
| [Slow machines](slow-machines.md) | A seal waits for a late router, and senders leave a silent station within a round. A slow leader once resigned, which is deleted. |
| [What gives way first](capacity.md) | 7 M readings a second held on one machine, and 10 M did not, while stations kept a minute in memory. |
| [What a reading costs a station](cost-of-a-reading.md) | Sorted dictionaries in place of hash tables, since caches are cold. |
| [Bytes for each reading](bytes.md) | A dictionary of vehicles halves what is sent and written, and costs CPU. |
| [What a station pays for waking](one-poller.md) | One poller, naps, and members in step. The aims for cores and memory were missed. |
| [The time after the grace](after-the-grace.md) | Windows count the speculative pane ahead of the seal, and one sync serves both closing commits. |
| [A station's memory](station-memory.md) | The last minute of readings is on disk alone, and is read back for a resend or a follower. |
| [The mergers' cache of frames](frame-cache.md) | It keeps only as much of the past as is read, earns little garbage, and holds sparse frames compressed. |
| [Frames on disk](frames-on-disk.md) | One file for each station, written in bulk, and repaired by comparing digests. |
| [What feeds and files lack](missing-fields.md) | What has one meaning is worked out, what could be misread must be stated, and what is left out lowers `observed`. |
| [Filling in headings](headings.md) | One filler for every way in, from memory and only where positions and speeds agree. It gives none where a simpler rule guessed. |
| [The unit of speeds](speed-units.md) | It is stated, and a run without it only measures. One check judges each vehicle by a vote of its steps. |
| [Kafka and brokers' bridges](brokers.md) | What is too old of a backlog is not sent, and nothing that cannot count may hold up what can. |

## Delivering an answer

| entry | decision |
|---|---|
| [Ordered streams](ordered-streams.md) | Each window is settled by itself, and a subscriber is only a cursor. |
| [A million answers on the minute](the-minute.md) | No garbage is collected in the burst, workers stay awake for a whole pass, and a gateway stores a batch on several cores. |
| [A gateway for a million queries](small-gateways.md) | Answers are kept as they are sent, and nothing visits a query that is not due. So the gateways need not divide the queries. |
| [Many subscribers](many-subscribers.md) | One subscriber takes everything as Arrow columns. Thousands get keep-alives only while an answer is due. |
| [Streams after an outage or a deletion](resumed-streams.md) | A merger answers every window that a gateway may still wait for, and a gateway that is behind repeats rather than skips. |
| [Clocks behind a narrow link](narrow-link-clocks.md) | A seal that waited in a queue no longer sets the time back, unless the wall clock agrees. |
| [Alerts](alerts.md) | An alert fires only on a sure breach and resolves only on a window that was observed. |
| [One owner for alerts](one-owner-for-alerts.md) | One gateway commits each transition with its entry in an outbox, and then posts it. |
| [An export that outlives a kill](export.md) | Every answer goes at once to a log in CSV, from which the Parquet file is made. |
| [The page and the demo](page.md) | The map draws on canvases, loads only what is in view, and never overstates a difference. |
| [What the page may claim](what-the-page-claims.md) | Colours and ranks come from the gateway's verdicts, and the proved range is called rounding. |
| [A city's time zone](time-zone.md) | `init` finds it from the roads, and the view holds it, so a running cluster can be given one. |
| [Real streets](streets.md) | Ways are joined and cut again into stretches, kept in a file beside the gateways, and found by a scan. |
| [A street beside a faster road](beside-a-faster-road.md) | A lesser road's corridor keeps out of reach of a greater one's position errors, or is marked as mixed. |
| [Matching readings to roads](road-matching.md) | A stateless rule in integers. Kind and speed can move a reading only so far, and never without marking it. |
| [Travel times](travel-times.md) | Length over the mean by time, summed. The newest readings say when the window's mean is no longer true, and there is then no number. |
| [Bottlenecks](bottlenecks.md) | Slow segments are joined by the map, and need several vehicles. Only rules keep events; rankings look back. |
| [Segments for users](segments-for-users.md) | Handlers ask a place, which is a query or a segment. A window has the version of the map that was in force at its start. |
| [A query on a network](network-queries.md) | Mergers read seconds as blocks, match them once in background jobs, and sketch all segments at once. |
| [History of segments](segment-history.md) | A file for each bin of arrival, in chunks that can be read alone, and exact sums as a cache. |
| [The benchmark of a nation](nation.md) | Suppliers make their own readings, sampled streets are matched again, and the kernel counts the bytes between zones. |
| [Tags](tags.md) | A tag's number is its name in base 40, so no two collide and no node needs a list. |
| [The office's tools](office-tools.md) | History's table gets geometry, a Kafka topic is its export's only state, and a question about segments indexes only the streets near them. |
| [Cohorts](cohorts.md) | Four bits of a hash of the id let a claim be tested without any one vehicle, and give the sampling interval. |
| [Unequal intervals](unequal-intervals.md) | Connectors measure how often vehicles report, and can thin a feed to one interval. Readings get no weights. |
| [Evidence of a jam](thin-evidence.md) | What one vehicle's stop can account for is set aside before any claim, and places are ranked by delay. |
| [Security](security.md) | Each node checks tokens by itself, and has a certificate of its own. |

## Steering

| entry | decision |
|---|---|
| [The coordinators](coordinators.md) | An embedded etcd takes a peer's log at every start, since its disk may have gone back in time. |
| [Two coordinators of three](two-coordinators.md) | Writes waited for an in-sync set that the stations recorded, so that any two could usually resume. It has been replaced. |
| [Coordinators that wedged](coordinator-recovery.md) | A simulation of their recovery found two wedges. One vote now begins a generation, whether two members are up or three. |
| [Views on disk](saved-views.md) | After 8 s without a leader a node started from its saved view. It has been replaced. |
| [Changing the set of voters](changing-the-voters.md) | Five coordinators shrink to three beside a dark zone, and grow again. The set belongs to a generation, which a majority that has not restarted can begin alone. |
| [Coordinators whose connections stall](stalled-paths.md) | Raft's streams time out, and a leader that loses large packets falls silent. |
| [Three coordinators or five](three-or-five.md) | A start hears a majority and one more, the store never goes back, and no node starts without it. A new cluster's past is unknown until an operator says otherwise. |
| [A million queries at the coordinators](query-log.md) | They are stored as a log of packed segments, and sent in pieces. Mergers pass on the city file. |
| [The control plane](control-plane.md) | A station is sent only its neighbourhood and looks up the rest, and a merger only the queries near it. |
| [Two processes under one name](duplicate-nodes.md) | The leader numbers the processes of each name, and etcd's peers register a member at every start. |
| [Hand-overs](hand-overs.md) | Slots move as loans: only a cell's home lends, and a borrower only gives back. |
| [Thinning](thinning.md) | It saves uplink from about 1,000 readings a cell, and never CPU. It has been replaced. |
| [Forms of delivery](delivery-forms.md) | A frame crosses the link once, with each position cut down to which queries contain it, or as panes. |
| [A narrow link](narrow-link.md) | Mergers probed the link and measured its queue. It has been replaced. |
| [Send windows](send-windows.md) | The city file states the link's width, and a sum chooses the form. A window of unacknowledged frames covers what nobody stated. |
| [The planner](planner.md) | It acts on measured load at the first steep report, and takes loans back slowly. |
| [Runs of the plan](runs-of-the-plan.md) | The measurements of fractions and of narrow links. |
| [Groups](groups.md) | A shard moves by two hand-overs and a log entry. Wide uplinks get a few hubs, and a data centre a group for each station. |
| [Doubt](doubt.md) | Each kind of lack has its own figure, one function turns them into reasons, and answers carry those. |
| [The lag of an outage](lag-of-an-outage.md) | A writer logs a second ahead how late its readings are, so that the frame in which an outage begins marks the seconds before it. |
| [What was observed](observed.md) | Frames say what their leader measured: outages, shed and refused readings, and a silent home. Nothing is estimated. |
| [Overload](overload.md) | Stations move no load without the coordinator. The admission control described there has been replaced. |
| [Sending to the writer](routing.md) | The Go sender has a route for each writer. It saves bytes more than cores. A backlog was slow because pings waited for a round. |
| [A hub's death](a-hubs-death.md) | A switch decoded twelve seconds again and again. It now decodes less, once, and a busy hub lends. |
| [One quota](one-quota.md) | Why the pair collapsed under overload, and what now bounds every way in. |
| [A usual load that does not fit](a-usual-load-that-does-not-fit.md) | A writer that stays behind on full cores has half of the load taken for a surge. Shedding a late reading cost more than saving it. |
| [Many connections](many-connections.md) | Streams and MQTT have no goroutines: one poller reads them in passes, on several cores. |
| [The Python sender](python-sender.md) | Small calls share requests, and DataFrames are encoded by columns. |
| [Admission by waiting time](admission.md) | One controller sheds whole vehicles when work keeps waiting, senders have one retry budget, and the other remedies were switched off one at a time. |
| [Admission on a shared machine](idle-cores.md) | Stations also read their cores' idle share, so that all of a machine's shed alike. Shedding works only above what the cluster costs with no readings. |

## Finding out whether it is true

| entry | decision |
|---|---|
| [What the fixes of 0.11.0 cost](cost-of-the-fixes-0.11.md) | `city` is as before. On `depot` the slowest answer is later, and mergers take a tenth more CPU. |
| [Bugs](bugs) | One file for each bug that was found since 0.3.0, fixed or not. |
| [What the fixes cost](cost-of-the-fixes.md) | They are kept, for some more cores, and for a wait or an operator's word after some faults. |
| [What the fixes of 0.9.0 cost](cost-of-the-fixes-in-0.9.md) | No time or cores that were measured, but longer waits for health, and shedding in place of loss. |
| [The checker](checker.md) | Record only the exceptions, and count ranks exactly. |
| [The simulation](simulation.md) | Whole clusters run from a seed, with a few kinds of fault in each. |
| [Faults on real processes](faults.md) | Disks, networks and clocks are broken underneath the program that ships. |
| [Quick tests](quick-tests.md) | One switch for the long tests, and ports that no outgoing connection can take. |
| [An independent review](independent-review.md) | A second checker, which shares nothing with the program, and what it found. |
| [An independent check](independent-check.md) | Real processes were held to the promises of 0.8.0, with cut-offs and the archive. Every run, and what broke. |
| [An independent check of 0.10.0](independent-check-0.10.md) | Tags, roads, rolling upgrades, lost machines, hubs and every released format, held to the promises under faults. |
| [An independent reading](code-reading.md) | Bugs that random faults seldom reach. The size of the code, and its mechanisms. |
| [One setting for late readings](one-setting.md) | `late_s` replaces the ladder, the old names state one later grace, and every checker counts by the age in the acknowledgement. |
| [Adding a grace while a group is away](adding-graces.md) | Its first second is stated in a second commit, once every group has taken it up. |
| [A review of the later graces](graces-review.md) | Large cities never heard of an added grace, a leap of the clocks lost saved readings, and ids stayed on drained stations. All three are mended. |
| [Did any check get weaker?](checks-reviewed.md) | Not those of Raft, but pairs were held to fewer than they could pass. |
| [A review of the work on speed](speed-review.md) | No wrong answer, but a stolen station had three new ways to stop others. |
| [The tests of the Raft core, ported](ported-tests.md) | Each old test, and its successor or why it has none. The port found seven bugs. |
| [Tried by someone new](newcomer.md) | Five tasks from the documents alone. What had been tried only on the demo stumbled on a second city. Later, a town and a state on a thin, late feed. |
| [The archive, tried as an office would](office.md) | Recorded readings were counted exactly. The false figures were where an import, a backfill or an old cluster ended. It also has `apply`, which plans with the gateway's own checks, and rules with selectors. |
| [Scaling out](scaling-out.md) | What broke on the way to many machines. |
| [Hubs and a nation on many machines](hubs-on-many-machines.md) | Hubs' loans spread until the mergers fell, so hubs lend only for a lasting load and within their territory. Why `region` and `roadside` miss their aims. |
| [The failures of real cabinets](cabinets.md) | Members are apart in both directions, a station that flaps loses its seats, and only some groups copy their frames at once. |
| [Against Kafka, Flink and ClickHouse](peers.md) | A rival that is tuned with our own ideas takes fewer cores than 400 stations do. |
| [Twelve stations in a data centre](centre.md) | Bursts follow the uplink, and garbage follows what the collector has to scan. |
| [Tools for an office](office-tools.md) | One verdict serves rankings and maps. A session is an ordinary token, and the leader audits a change in the commit that makes it. |
