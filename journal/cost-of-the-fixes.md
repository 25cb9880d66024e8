# What the fixes cost

The [bugs](bugs) that were found since 0.3.0 were fixed whatever that cost. Answers come about as soon as before.
In 0.7.0 the nodes take 29 to 37% more cores than before the fixes, and up to 2% more memory. To register 5,000 queries takes 12 to 13 s in place of 3.
The larger price is in availability: after some faults a group now waits, or needs an operator, where it used to guess.

Each version's costs are listed below, the newest first. They add up, but for the figures of speed, which all compare with `3dfabaf`, from before the fixes.
Each bug's file has its whole cost, and the [changelog](../CHANGELOG.md) says what to do differently.

## How speed was measured

Each profile had a new virtual machine of 32 cores (AMD EPYC), on a host that is shared with others. Its runs alternated between `3dfabaf` and the newest commit of that moment, each with a new seed. In a checkout of each commit:

    go build -o out/ ./cmd/gridline ./cmd/gridline-lab
    out/gridline-lab bench --json --profile city --seconds 60     # or crash, or stadium

These runs are half as long as those in [Performance](../docs/performance.md), so compare them only with each other. Some fixes came after the commits that were measured.

## 0.7.0

### Speed

| profile | commit | p99, ms | slowest, ms | cores | memory, GB | 5,000 queries, s |
|---|---|---|---|---|---|---|
| `city` | `3dfabaf` | 573, 561, 557 | 910, 564, 563 | 5.50, 5.48, 5.28 | 10.6, 10.4, 10.3 | 3.8, 2.8, 3.2 |
| | `fcc1250` | 562, 604, 592 | 857, 863, 597 | 7.52, 8.42, 7.40 | 10.7, 11.0, 10.6 | 11.8, 12.7, 12.6 |
| `stadium` | `3dfabaf` | 614, 590, 596 | 693, 668, 671 | 6.24, 5.99, 6.17 | 11.9, 11.6, 11.5 | 3.0, 3.0, 3.0 |
| | `9b3723f` | 607, 576, 600 | 663, 659, 656 | 8.87, 8.27, 8.17 | 11.7, 11.8, 11.8 | 13.0, 12.9, 13.3 |
| `crash` | `3dfabaf` | 606, 562, 564 | 693, 718, 668 | 7.12, 6.68, 6.23 | 12.1, 12.3, 12.2 | 3.0, 3.1, 3.2 |
| | `34bfc36` | 612, 645, 588 | 693, 796, 685 | 8.59, 9.26, 8.43 | 12.1, 12.2, 12.1 | 12.9, 13.0, 12.0 |

No run is left out, and none was void. In each, every reading was saved, every window was complete, and none of about 3,700 checked answers was wrong.
By the medians, `city` takes 37% more cores, `stadium` 34% and `crash` 29%, which is about what 0.6.0 took. In the second new run of `city`, 232,584 readings were resent before they were saved. That was not traced.
`resends` and TLS were not part of this comparison, and `overload` has [runs of its own](bugs/an-overload-outlasted-its-cause.md).

### Under load

- A flooded station [saves nothing of its own senders' for a round](bugs/an-overload-outlasted-its-cause.md). One whose cores another program keeps taking can seem flooded, and then sheds up to half of a load that it used to save.
- A follower [reads each entry up to three times](bugs/a-malformed-entry-stops-a-station.md).
- In a burst of new queries, those with long windows [take 0.3 to 0.7 s more](bugs/new-queries-held-up-each-others-backfill.md) in the merger's tests.

### Availability

- While a coordinator or half of the stations are down, a destination [stops saving in transferred slots](bugs/a-forgotten-transfer-is-not-waited-for.md) 2 to 3 s after it has lost their home, in place of 25 s.
- After `resume-coordinators`, and until most stations reply, [every new log starts 25 s later](bugs/a-forgotten-transfer-is-not-waited-for.md). A successor then takes up to 40 s in place of 15.
- A superseded station [waits for the coordinators](bugs/originals-stopped-without-reporting.md) in more cases before it exits.
- A station that was replaced during its restart [says 503 until its substitutes vote](bugs/a-replaced-station-was-healthy-too-soon.md).
- A query that was made again [can be silent at a gateway that is behind](bugs/another-query-under-a-lost-ones-id.md) while no coordinator leads.
- `observed` [errs low in more cases](bugs/paused-station-looked-like-empty-roads.md), some of which need a second `forget`.

### What is given up to limit a stolen station

- While most clocks are over an hour behind a log, [an empty member may not catch up](bugs/a-stolen-member-sealed-far-ahead.md), and no new log begins. A second lost disk then loses the log.
- A change of a row that was lost before the upgrade [can stay lost](bugs/a-stolen-member-recalled-a-false-row.md). In return, signed rows come back with all their jumps.
- A fork of an ended log that only one original and the third member report [stays wrong more often](bugs/an-ended-log-erased-its-record.md).

### What is given up for right answers

- A stolen merger [can put off any group's next log](bugs/a-mergers-last-note-was-not-believed.md) by about five minutes.
- Since more forks are noticed, [good seconds become void in more cases](bugs/good-seconds-were-taken-for-a-fork.md). Those take two copied machines, or a stolen member.

### Formats and protocol

- Messages have version 7 and folders format 6, so there is no rolling upgrade, and no way back. In 16 upgrades of six stations' folders from 0.3.0 and 0.6.0, under load and before the last fixes, nothing was lost.
- With TLS a row has [one more signature](bugs/a-stolen-member-recalled-a-false-row.md), of 500 bytes. A log's status is [up to 0.4 kB longer](bugs/rebooted-originals-mixed-two-logs.md), and a coordinator's lease has about 20 more bytes for each home.

## 0.6.0

### Speed

| profile | commit | p99, ms | slowest, ms | cores | memory, GB | 5,000 queries, s |
|---|---|---|---|---|---|---|
| `city` | `3dfabaf` | 605, 588, 574 | 612, 594, 577 | 5.32, 4.96, 5.11 | 10.3, 10.4, 10.3 | 2.9, 2.8, 2.2 |
| | `749f89c` | 591, 601, 580 | 594, 606, 686 | 7.11, 6.99, 6.97 | 10.6, 10.6, 10.7 | 12.0, 10.9, 12.0 |
| `stadium` | `3dfabaf` | 626, 549, 571 | 669, 668, 670 | 5.77, 5.42, 5.80 | 11.7, 11.5, 11.3 | 3.0, 2.1, 3.3 |
| | `611d560` | 580, 572, 605 | 582, 575, 615 | 7.51, 7.81, 7.34 | 11.9, 11.7, 11.7 | 10.6, 11.9, 11.8 |

The last column is the time to register the run's standing queries, 64 at a time, until they are being answered. All 400 stations share one disk.
No run is left out, and none was void. In each, every reading was saved, every window was complete, and none of about 3,700 checked answers was wrong.

By the medians, `city` takes 37% more cores and `stadium` 30%, and the ranges do not overlap. The stations take about 1.5 cores more, and the coordinators 0.25.
Both profiles change four queries a second, and [every station writes such changes to its disk](bugs/witnesses-replaced-a-file-for-each-change.md). These runs do not separate that from the other fixes.
`crash`, `resends`, `overload` and TLS were not part of this comparison.

### Under load

- A change that closely follows another [is acknowledged up to a second later](bugs/witnesses-replaced-a-file-for-each-change.md), so 1,000 registrations one after another took 29 s in place of 6 with 20 stations. In return `city` takes about 7 cores, where 0.5.0 took 9 on other machines.
- During a burst of new queries, those with long windows [share the scan with the others](bugs/new-queries-held-up-each-others-backfill.md). In the merger's tests a window of 1,500 s took 3.3 s, against 4.9 s at first and 2.3 s when it held the others up.
- A busy station [looks up some old resends](bugs/resends-never-settled.md) that it used to shed, at most one for every ten live readings.
- A leader with a stated uplink [refuses a burst beyond a second of it](bugs/a-full-uplink-beside-a-dead-member.md).

### Availability

- A destination [stops saving in transferred slots](bugs/a-forgotten-transfer-is-not-waited-for.md) 2 to 4 s after it has lost both their home and the coordinators, or about 25 s after it has lost the home. A new log can start up to 3.5 s later just after a change of coordinator.
- A destination whose lease ends before its home's new log starts [answers that log](bugs/a-destination-claimed-a-log-that-it-missed.md) only once its own view has it.
- Frames that only a former member has [are served only once a member has copied them](bugs/stolen-former-member-is-believed.md), which waits for every other member, or for two minutes if one is silent. Rows have a new field.
- After a change of the leading coordinator, the log that follows a lost one [begins up to 20 s later](bugs/a-new-log-began-by-clocks-that-were-behind.md), and 70 s with 400 stations.
- After such a change a successor can [begin up to 15 s after the last seal](bugs/a-new-log-began-by-clocks-that-were-behind.md), if only witnesses know of that. This was calculated, not measured. A stolen member's one false report can put off its group's next log by about five minutes.
- Without coordinators, a group [may save nothing](bugs/a-leaders-old-copy-forgot-grantors.md) if its leader is on a copy from before a change of grantors.
- With one coordinator and most stations down, `resume-coordinators` [gives no leases](bugs/a-forced-leader-gave-leases-beside-another.md). A group with fewer than half of its grantors saves nothing until the dead ones are forgotten.
- A superseded station that has been cut off [exits only when it reaches the coordinators](bugs/originals-stopped-without-reporting.md), and a member that starts [first replays and compares its log](bugs/rebooted-originals-mixed-two-logs.md). A fork that cannot be ruled out [always makes its seconds void](bugs/good-seconds-were-taken-for-a-fork.md).

### What is given up to limit a stolen station

- If the store loses a row of over 1,024 jumps, the group's own stations [give back only that many](bugs/a-stolen-member-recalled-a-false-row.md), so a silent witness may fail to show old copies.
- A log that has forked is given up 4 s later, and a log on the disk has one more field. So that a stolen member cannot void a whole log, a fork that only one original and the third member report [is void only in part](bugs/rebooted-originals-mixed-two-logs.md).

### Formats and protocol

- Nodes of 0.6.0 do not run together with earlier ones, and folders have format 5. So there is no rolling upgrade, and no way back.
- While a witness is silent, a group's row [grows with each outage](bugs/outages-pushed-out-a-doubted-jump.md). After a restart of two members it [has up to 800 bytes of earlier elections](bugs/a-second-restart-hid-a-short-jump.md).
- For [`observed`](bugs/paused-station-looked-like-empty-roads.md), a log names the stations that have fed its group, in one more kind of entry, and has an estimate for every second in which readings are shed or one of those is missing.
- The event ids of a stream of one query [are about 17 bytes longer](bugs/another-query-under-a-lost-ones-id.md).

## 0.5.0

These runs of `city` were made on a noisier host, and show about 70% more cores. All were valid, with no wrong answer. In one of the new ones, 276 readings were late while the senders lagged.

| commit | p99, ms | cores | memory, GB |
|---|---|---|---|
| `3dfabaf` | 640, 557, 601 | 5.56, 5.21, 5.75 | 10.4, 10.7, 10.5 |
| `cb1735d` | 754, 599, 639 | 9.35, 9.91, 9.03 | 10.7, 10.9, 10.7 |

`crash` was valid and right too, with 9.1 to 9.6 cores against 5.8 to 6.9. In one of its three new runs, a few answers at the kill took up to 3.6 s, against at most 1.2 s before. That was not traced. In one later run the slowest took 0.9 s.

The added cores are mostly the stations'. The profile changes four queries a second, and every station wrote each change to its disk with two syncs. That is [now cheaper](bugs/witnesses-replaced-a-file-for-each-change.md).

The fixes of 0.5.0 also add these costs.

- A change of a query, a token or a rule [waits for the disks of most stations](bugs/two-old-coordinator-disks.md), and gets 503 while half of them are down. With 400 stations on one disk, 5,000 queries [took 12 to 15 s in place of 3](bugs/witnesses-replaced-a-file-for-each-change.md).
- Two coordinators that restart without the third [lead about 5 s later](bugs/witnesses-forget-with-a-coordinator.md).
- A group that has restarted without coordinators [stops saving if two of its grantors are down](bugs/an-old-copy-of-a-grantor-renewed-a-lease.md), or one if its leader has not restarted.
- After two members have restarted, resends from the outage and the 10 s before it [are `unknown` while a witness is silent](bugs/deposed-leaders-entries-outlive-old-copies.md).
- While a home is silent, [its transferred slots are missing too](bugs/stolen-station-replaces-frames.md).
- A load that just fills the cores [has later answers in place of shed readings](bugs/shedding-kept-itself-going.md). During a flood of JSON, [modest senders are refused too](bugs/a-flood-of-json-delays-answers.md).
- The connections of all tokens [have one limit](bugs/many-small-requests-kill-a-gateway.md), by the node's memory.
- `observed` errs low more often, as on [an empty road whose station is dead](bugs/paused-station-looked-like-empty-roads.md).
- With TLS, [rows](bugs/stolen-station-inflates-a-saved-view.md), [runs](bugs/stolen-member-stops-a-process.md), [notes](bugs/stolen-grantor-says-a-log-is-lost.md) and [in-sync sets](bugs/stolen-witness-is-believed.md) are signed, at about 550 bytes each. That was not measured at full size.
- Messages have version 5 and folders format 4, so again there is no rolling upgrade, and no way back. In 14 upgrades of folders from 0.3.0 and 0.4.0, under load, nothing was lost.

## 0.4.0

### Speed

| profile | commit | p99, ms | cores | memory, GB |
|---|---|---|---|---|
| `city` | `3dfabaf` | 626, 567, 564 | 5.47, 5.20, 5.03 | 10.3, 10.5, 10.4 |
| | `0dfdbca` | 588, 561, 568 | 5.44, 5.67, 5.73 | 10.5, 10.4, 10.6 |
| `crash` | `3dfabaf` | 652, 649, 560 | 6.61, 6.70, 6.34 | 11.9, 12.1, 11.9 |
| | `e7b90dc` | 588, 585, 561 | 6.98, 7.01, 6.56 | 12.2, 11.9, 12.1 |
| `stadium` | `3dfabaf` | 614, 567, 572 | 6.62, 5.39, 5.92 | 12.1, 11.4, 11.5 |
| | `036d63d` | 565, 568, 588 | 6.08, 6.25, 6.42 | 11.5, 11.6, 11.8 |

No run is left out, and none was void. In each, every reading was saved, every window was complete, and none of about 3,700 checked answers was wrong.

By the medians, the nodes took 6 to 9% more cores, and 1 to 2% more memory. The ranges of the cores overlap in all three profiles, so the size of that cost is uncertain. Most of it is the stations', and it was not traced to single fixes.
In each run of the new commits a gateway blamed `delivery` for 745 to 4,604 answers that came over 150 ms after the grace, against at most 3 before. Those were [of the cluster's first two seconds](bugs/first-subscriptions-were-ignored.md), before the measurement began.

Old resends cost more: [stations keep the seconds that they span in memory](bugs/resends-never-settled.md), which in the profile `resends` is 11.1 GB in place of 6.8.

### Resends and overload

These have no run of `3dfabaf` beside them. None had a wrong answer.

- `bench --profile resends` at `d0677ad`, once: valid. It saved 99.84%, settled every copy and completed every window, with a p99 of 742 ms, 10.4 cores and 17.1 GB.
- `bench --profile overload --node-cores 10 --peak-rate 12000000` at `bce6f4e`, twice: **both void.** After the peak every window was complete within 2 s, but saving took about 20 s to be whole.
  [Three earlier runs](bugs/an-overload-outlasted-its-cause.md) took 2 to 4 s. That file also has what later traces showed. The senders fell up to 5.4 s behind, and in the second run 3% of the windows before the peak were not complete.

| unsaved, %, against a limit of 0.1 | saved at the peak, M/s | complete at the peak, % | saved in full, s after it | `unknown` or `expired` | cores | memory, GB |
|---|---|---|---|---|---|---|
| 4.97 | 4.0 | 41 | 24 | 74,409 | 7.5 | 18.4 |
| 2.7 | 2.3 | 66 | 19 | 0 | 7.4 | 17.0 |

### Availability

- After a reboot beside a dead member, [the group goes on about 10 s later](bugs/a-copied-machine-was-taken-for-a-restart.md). In a city of up to four stations, or of up to six after a power cut to all, it needs an operator.
- [Two emptied disks](bugs/two-emptied-disks-trusted-the-third.md) always mean a new log. The group saves nothing for some seconds, and what the third had not sealed is `incomplete`.
- An operator's word is needed [to move two members of a group at once](bugs/copies-of-two-members-fork-a-log.md), and [more often for `replace-group`](bugs/two-sides-counted-different-grantors.md).
  If that word [was false](bugs/a-false-word-leaves-two-logs.md), the disputed seconds of both logs are out of reach.
- If the leading coordinator changes while most of a group's grantors are down, [the group saves nothing](bugs/lease-after-lost-commits.md) until half are up.
- [A read takes one more round](bugs/deposed-leader-confirms.md) among the coordinators. With one of them down, each commit also asks the stations, and waits if most of those are down too.
- New and changed queries get 503 [until a station has reported](bugs/the-centres-clock-dated-queries.md) to the leader, and imports get it [without a coordinator](bugs/import-reaches-another-query.md).
- There are new limits, with 429 beyond them, on [large requests](bugs/readers-kill-a-gateway.md), [streams](bugs/streams-kill-a-gateway.md) and [large changes](bugs/changes-kill-coordinators.md).
  A cluster holds [about 600 MB of queries](bugs/view-outgrows-a-message.md), where it held 1,900.

### Formats and protocol

- Nodes speak [version 4 of the protocol](bugs/nodes-of-two-clusters.md), so there is no rolling upgrade from 0.3.0. They read its folders, but [there is no way back](bugs/an-older-program-took-newer-folders.md).
- Logs have [a new kind of entry](bugs/paused-station-looked-like-empty-roads.md), and many rows, records and heartbeats have new fields. Each frame comes with [about 10 more bytes](bugs/old-copies-beside-nodes-that-knew-better.md).
- A file of history has [32 more bytes](bugs/history-footer-unchecked.md), and 8 for each further row group. Earlier versions can still read it.
- [An MQTT bridge](bugs/bridge-acknowledged-unsaved-readings.md) with QoS 1 or 2 must speak version 5, and a client of 3.1.1 [is disconnected after a refusal](bugs/puback-followed-a-refusal.md).
- A client that others wrote needs [the new rule for a query's generation](bugs/generation-goes-back.md).
