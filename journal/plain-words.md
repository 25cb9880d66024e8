# Plain words and clear parts

**Problem.** A review found about 120 coined words, of which the tour defined 11. Some named several things. `merger.engine` had 47 fields and 82 methods and embedded its parent,
so no part of it could be changed alone.

## Options

| | |
|---|---|
| Define all the words in a glossary | Cheapest, but a reader must still learn 120 words. |
| Rename package by package | Every exported name touches other packages, so changes made side by side would conflict. |
| **Rename exported names and move packages in one mechanical commit, then rewrite each folder** | Chosen. The first step was about 2,800 edits by a type-aware tool, and the rest could be done independently. |

What remains ours is in the [glossary](../docs/glossary.md), with 25 entries.

## Old words and new

Earlier entries of this journal, and the commits before this one, use the old words and paths.

| old | new |
|---|---|
| hearer; parcel; lane; verdict; ticket | router; batch; send queue; ack; pending request |
| fellow; twin; roster; standing; mute; floor; farewell | peer; the other merger of a pair; membership; log status; recovering; recovery target; status at removal |
| notice; draft; head start; hush | seal intent; speculative frame; speculative build; commit delay |
| loan, gift, hand-over; giver; taker, borrower | slot transfer; source; destination |
| strain, debt; respite; allowance | admission control; backpressure; error budget |
| report; briefing; founding | heartbeat; view update; bootstrap |
| inventory; spares; bequest; heir | frame digests; repair; hand-off; successor |
| claim; account; owed; whole; instalment | pending second; coverage; missing; complete; incremental build |
| filler; stretch; crowd; recipe | backfill; range; shared scan; pushdown |
| tail, follow; recall; deaf; mark; courier | subscribe; replay; isolated; offset; notifier |
| door; lobby; pass; stock | authenticator; unauthenticated connections; principal; quota |
| `internal/proving`; plant; `gridline bench`, `gridline faults` | `internal/lab`; mutants; `gridline-lab bench`, `gridline-lab faults` |

## What went wrong

- **Renaming fields changed the formats.** Messages and the coordinators' rows are CBOR with fields by name. The stored samples caught it, and the rows' version went up with the others.
- **We expected the code to shrink.** Splitting a large type adds constructors and interfaces, and unpacking parallel assignments adds a line for each.

## First reading

An independent review read the tour and the glossary, and then twenty files drawn at random. It listed every name or sentence that needed a definition from elsewhere, or read as a riddle.
Each of the twenty had at least one.

`api/query.go`, `cmd/gridline/plan.go`, `internal/coordinator/etcd/pages.go`, `internal/coordinator/plan/thin.go`, `internal/gateway/ring.go`,
`internal/lab/audit/tally.go`, `internal/lab/faults/lostdisks.go`, `internal/lab/faults/vehicles.go`, `internal/model/control/control.go`,
`internal/platform/cgroup/quota.go`, `internal/platform/process/env.go`, `internal/platform/process/neighbours.go`, `internal/platform/process/pages_linux.go`,
`internal/platform/process/process.go`, `internal/platform/wire/raft.go`, `internal/station/acks.go`, `internal/station/framestore/serve.go`,
`internal/station/checkpoints.go`, `internal/station/load.go`, `web/page/header.js`

| file | listed | became |
|---|---|---|
| quota.go | "group" for a cgroup; "what it can carry"; "a slice" | cgroup, `ownCgroup`; capacity; a systemd slice |
| env.go | "as it would a method of the logic"; "the last of them"; "a Process as the mesh sees it"; the comments on the timer and the sync; `Taken`; `history` | under the state machine's lock; spelt out; `QueuedBytes`; `replyBytes` |
| process.go | logic; role; `attached`; "the node.Env of its logic" | each explained where it first appears |
| pages_linux.go | "waiting for page tables"; "and with it the advice" | TLB misses; the madvise steps in order |
| neighbours.go | a group's "home"; `dialGap`; "makes fewer" | `nearestStations`; `dialPause`; dials more slowly |
| header.js | address; "view" for a tab; `layTiles` | URL fragment, `readFragment`; tab (in the comment); `showBaseMap` |
| query.go | "refuses by name"; "is GeoJSON's"; "asks the same of"; "asks once"; "as a Query's" | full sentences; one-off query |
| lostdisks.go | "never wrong about the past"; "an error here and is as it should be"; history; `need`; `givenUpMS` | full sentences; stored frames; `require`; `lostBeforeMS` |
| vehicles.go | "so many"; "given up a log"; `again`; `note` | the constants' names; lost or abandoned; `resender`; `recordStatuses` |
| control.go | record; a query's key; `Forget`; `Swap` | defined in place; compare and swap |
| serve.go | live; extracts; `except`; `taken`; "has room"; "ends with the second in which" | defined in place; `frameBytes`; full sentences |
| raft.go | pin; `Fenced`; `Number`; kinds; "the receiver's is wanted"; "may have forgotten"; "missing that" | defined in place; sequence number; type numbers; full sentences |
| thin.go, plan.go | error budget; `deliveredBytes`; "the first of these"; fractions; "deliver it" | defined in place; the constants' names |
| tally.go | doubtful; the four counts; "round each its own way"; "the number up to each speed" | defined in place; cumulative histogram |
| pages.go | `bucketLeaf`; `deepestLevel`; "the page from the element on"; numbered fields | `bucketFlag`; `maxDepth`; the layout is given |
| ring.go | settled; hold; cursors; `open`; `advanceOpen`; `beyond`; "the last that there will ever be" | defined in place; `firstUnsettled`; `skipSettled`; `firstUnallocated`; final window |
| checkpoints.go | resend horizon; "open at it"; `Untouched`; checkpoints that "wait" | defined in place; not yet sealed; `FirstUnusedSecond`; kept |
| acks.go | a "closed" second; "returns" a batch; "take the room of" | too late for the seal; sends back; use capacity |
| load.go | rates are "taken"; "a few tenths can bring it a second sooner" | `computeRates`; full sentence |

Listed and not changed: three descriptions in the public API ("Of the area, as in each answer", "that token's query_cost", "withheld"), the page's `view` variable, and `Refused` and `Seeking` in a forwarded message.

## What it cost

`bench --profile city --seconds 40` on an idle 32-core machine, alternately, with new seeds. No answer was wrong, and every window was complete.

| | cores | p99, ms | memory, GB |
|---|---|---|---|
| before (`a2bb57b`) | 8.63, 7.24, 7.30 | 574, 540, 546 | 13.2, 13.3, 13.4 |
| after (`29ef859`) | 7.97, 7.46, 7.86 | 545, 544, 542 | 13.1, 13.0, 13.0 |

The difference in cores is inside the spread of the runs before.

**The aim of fewer lines was missed.** Go outside tests, the lab and the load generator went from 40,838 lines to 42,878, or from 32,920 to 34,330 without comments and blank lines.
A search for dead and repeated code removed only 111 of them.

One renamed method went unnoticed by the compiler: a wrapper's `Report` stopped overriding the embedded one when that became `FillHeartbeat`, and heartbeats lost their CPU figures. A test now covers it.

## Second reading

A second independent review did the same with twenty other files. Eighteen had something to list; `alert.go` and `csv.go` had nothing. Only comments were changed.

`client/readingstream.go`, `cmd/gridline/alert.go`, `internal/gateway/httpapi/alerts.go`, `internal/gateway/usage.go`,
`internal/lab/bench/barrier.go`, `internal/lab/faults/drive/drive.go`, `internal/limits/limits.go`, `internal/load/csv.go`,
`internal/merger/coverage/territory.go`, `internal/merger/orders/sender.go`, `internal/model/bitpack/bitpack.go`, `internal/model/city/nearest.go`,
`internal/model/packed/dictionary.go`, `internal/platform/trust/secrets.go`, `internal/quantile/sketch/run.go`, `internal/station/replica/campaign.go`,
`internal/station/replica/evicted.go`, `internal/station/replica/store.go`, `internal/station/transfers.go`, `web/page/api.js`

| file | listed | became |
|---|---|---|
| barrier.go | part; `startLead`; "each part's last" | defined in place |
| drive.go | "the names in folders"; "behind the kernel's back"; "the damage of restoring" | directory entries; kernel caching; a `Damage` that restores |
| limits.go | "the safer one"; "the largest orders"; probe; "has room"; "leave a quarter of it" | defined in place; queueing delay; spare bandwidth |
| territory.go | cover; "in whole cells"; "of those that"; "one second of a footprint" | full sentences |
| usage.go | "the last that either merger said"; service; shortage; why one layout | latest report; the values named; counted twice |
| campaign.go | "when it next will be"; dirty; leases; `graceUntil`; "the cause may be only" | full sentences |
| evicted.go | "a later call of the logic"; change; "wherever they are"; "replaced" | state machine; change of membership; memory or disk; overwritten |
| store.go | "the rest of its round"; "segments must keep ending"; run numbers; "of the first records" | a shared sync; defined in place |
| transfers.go | release, offer, adopt, confirm; "the other log in it"; "takes up"; "likeliest leader" | the three steps stated first; ownership; first member |
| api.js | "as good as none"; "left to the next call"; "share a few connections" | full sentences |
| nearest.go | "dealt"; "only if there are just that many"; a distance that is squared | round-robin; divisibility; said so |
| readingstream.go | settled; commit interval; "does not keep readings" | defined in place; the slice may be reused |
| bitpack.go | "counting them apart"; "about shortest"; "a column of as many" | four histograms; full sentences |
| secrets.go | authority; root token; "the one with which" | certificate authority; defined in place |
| dictionary.go | record; block; "where 0 empties it"; "changes smoothly" | defined in place; small differences |
| run.go | stopped; summary; "every so many"; a run's "part" | speed 0; the indexes given; slack |
| alerts.go | monitor; "the node's lock"; "asks the same" | defined in place; `backend.do`; equal settings |
| sender.go | book; follower; live; parts; "no other record to lose" | defined in place; orders need no acks |

"Takes up" and "book" were mended in one other file each, and `speculative.go` no longer calls a later leader a successor.
Listed and not changed, since they are names: `follower` in `orders`, which is not Raft's; `graceUntil`, which is not a second's grace;
and package `packed`, which is not about packed frames.

The glossary had grown to 34 entries, and is back at 25. Four were folded into related entries, four moved to the tour, and *face* is left to package `form`.
Eight test names in the guarantees had not followed the renaming.

## Third reading: conditions, spans and pronouns

**Problem.** A review of 0.9.0 read 15 files at random, and had to guess at seven. It named three causes: changes of state in the headers of `if` and `switch`,
metaphors and ten types called `span`, and sentences that had been shortened by turning nouns into pronouns. "Those" came 3.9 times in 1,000 words of comments, against 0.6 in Thanos.

### Conditions

A throwaway program parsed each file and moved the header's statement to the line before, as text, so that comments stayed where they were.
After an `else` it nested the `if`, or dropped the `else` if every earlier branch left. No case had a label.

| moved | product | tests and lab |
|---|---|---|
| assignments, other than to an error | 589 | 204 |
| calls and sends that are made for their effect | 145 | 551 |

We had counted only assignments, and found the calls later, while reading a file for its comments. After the first pass, 16,664 of the program's 16,667 functions compiled to the same size as before.
We expected to mend many of the text anchors by which tests plant bugs, and none had moved. `cmd/conditions_test.go` refuses both kinds. The cost is about 1,500 lines.

### Names

| old | new |
|---|---|
| hearsay | unverified digests |
| ebb | drop in demand, `demandDrop` |
| heir | continued query, in a restore; inherited query, in a merger's budget |
| `view.Span`, `grid.Span`, `flags.Span`, `httpapi.Span`, `chain.Span`, `arrivals.Span` | `SecondRange`, `CellRange`, `Duration`, `LocalHours`, `Section`, `Collector` |
| `span` in history, kafka, area, framestore, repeats and sim | `timeRange`, `offsetRange`, `edgeRange`, `mismatch`, `secondRun`, `millisRange` |

*Courier* had gone with the alerts' old sender. Two types keep the name: `api.Span` is in the released Go client and the OpenAPI document, and `pending.Span` is the merger's own word.
Fields such as `Masks.Spans` keep theirs, since rows are coded by name. Users see one change: `flags.Span` also gave the help its placeholder, which now says `DURATION`.

### Comments

| option | |
|---|---|
| Rewrite the worst files whole | Tried on 13 files. It reads best, but riddles were spread thinly: the worst file scored 12.7 and the mean was 5.0, so 200 files would have mended a sixth of a random draw. |
| **Find the worst comments in all files, and rewrite each beside its declaration** | Chosen. |
| A lint against pronouns | A third pass, with looser patterns, found mostly sound sentences. A lint would be noise. |

The score counts, for each 100 words, "those" and "these" without a noun (3 points), a bare "that" or "this" (2), "so many" (2), a bare "one" or "other" (1.5), and "it" or "they" (0.6).
About 1,900 of the product's comments were rewritten, and 72 structs got their first. A comparison of tokens showed that no code changed.

| in the product's Go | before | after |
|---|---|---|
| score | 5.0 | 3.4 |
| files that score over 8 | 19 | 1 |
| "those" in 1,000 words | 4.2 | 1.0 |
| words | 267,000 | 272,000 |

The score guided the work, so it flatters the result. Only another reading by a stranger can say whether the aim of two files in 15 is met.
The writer's own draw of 15, part of the way through, still found comments worth rewriting in 13. Most were not pronouns, but words that another file of the package defines, such as a log's *mark* or history's *term*.
So CONTRIBUTING.md defines ten more, and the packages with the most such words explain them at the top. One comment had become false: a router does keep something on disk.

### Two readings by a stranger

A model that had seen only the README, the tour, the glossary and each package's overview read 15 product files, drawn at random, and was told not to be generous. The aim was to need guessing at two.

| after | files that needed guessing |
|---|--:|
| 0.9.0, by another reader | 7 |
| the pass above | 10 |
| a second pass, with a new draw and a new reader | 7 |

**The aim is missed.** We had guessed that pronouns were the trouble. The first reader stumbled more over words that nothing near defines, and over comments that give a special case without the contract.
So the second pass read whole packages: the stations, coordinators, mergers, sketches, history, model, platform, gateways and old data. It gave about 50 packages a list of their words, and rewrote the comments of over 600 files, contract first.
Its reasons were inferred from the code, and nobody has checked them.

The second reader still met everyday nouns that are terms (*lot*, *note*, *piece*, *reach*), one word with several meanings, and constants or offsets without a reason. Three of its seven files were in packages that the pass had not reached.
Comments cannot mend the first two kinds: that takes new names, and shorter functions. The seven files' comments were mended afterwards, which says nothing of the next draw.
