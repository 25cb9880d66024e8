# Hubs and a nation on many machines

## The questions

Written before the runs. Groups now sit on hubs, late readings count on arrival, and mergers need a shared store. None of that has run on more than one machine, where
4,000 stations do not start and 20 M readings a second do not fit.

1. Does `region` reach a p99 of 700 ms, where it had 809 and 1,080? If not, is it still the gateways?
2. With a thousand machines, a station on each, does a hub of one core carry its 16 shards across real links? And is every answer right when a third of them, a merger and the leader lose power at a stadium's peak?
3. Does `roadside` complete 99% of the windows outside its dark third, now that new members copy the spare's frames? It completed 86% of all.
4. How much of `nation`'s p99 and of its tables' delay is the sharing of one machine's cores and disk? It gets six machines of 8 cores in three zones, 1.5 ms apart.

A rehearsal on one machine comes first, and then the runs from small to large: `nation`, 48 machines with a station each, 4,000 stations on some 60, and the thousand.

[docs/scale.md](../docs/scale.md) has the table, and [measurements/machines/hubs](measurements/machines/hubs) the reports, without the entries of the machines of one core. Two clusters took 664 core-hours.
**A thousand machines were refused again.** The most was 500. No checked answer was wrong in any run.

The first cluster's hosts withheld much CPU. In one sample of the idle `roadside`, 13 of 36 machines lost 20 to 56% of theirs. So its latencies cannot be compared with [the earlier ones](scaling-out.md#the-figures-before-hubs), and we ran 0.9.0 on the same machines.

The rehearsal found that `deploy/trial` no longer worked. It gave mergers no store and stations no machine id, made every city with `town`'s settings, and waited for a group on each station.

## Loans spread until the mergers fell

[The first `region`](measurements/machines/hubs/region-before-the-mend.json) completed 33% of its windows and left 20% unsaved, on 114 cores. After two minutes 235 of the 250 hubs were lending, in 9,912 pairs of lender and borrower, and 28,801 cells had a plan.
Nine in ten of those were for the time of a switch, which is [a comfort and no limit](a-hubs-death.md).

- **A stall looked like a surge.** A hub that catches up reports twice its rate, and the planner extrapolates a rise by up to 3.5 times. A hub that has taken over a second group jumps likewise. Most lenders were "heading for" over 80% with groups of 50,000 to 180,000 readings a second.
- **The borrowers were in other territories.** They are first filled to a quarter of their limit, which is 75,000 readings a second, and the mean hub has 80,000. So only the region's quietest hubs had room.
- **The lender's mergers take each borrower's whole frames.** That is little for a station's group, and 16 times as much for a hub. One merger had received 2.4 GB where 0.6 was usual, and spent over half of its CPU on collecting garbage at its memory limit.

One pair of mergers, as in `city`, has no other territory, so no run on one machine had shown it.

| option | |
|---|---|
| Send a lender's mergers only the lent shares | Removes the cost, but a frame's digest is of all of it, and it is a new form of delivery. Not built. |
| No loans for the time of a switch | A hub's death at a stadium's peak would again cost 2 s. |
| No extrapolation for it | A single heartbeat at twice the rate still passes the mark. |
| **Three heartbeats above the mark, and borrowers of the same territory** | Chosen. A hub that is short of CPU or uplink still lends at once, and to other territories as the last resort. The price is that a surge is lent about 2 s later. |

With both changes, which were not run apart, 16 hubs lent 793 cells after 30 s.

## The status kept 4,000 groups from starting

To compare, we started `region` without hubs. It never began to save. For each stopped group, the status went through all stations twice, to advise which machines to drain. That took 82% of the leader's CPU, and 48 senders were polling it,
so the leader did not get to the heartbeats that would have started the groups. The advice is now only given while a single machine runs, and the other walk ends at the third machine. Both `roadside` runs, with 4,000 groups, then started.

## `region`

| | p50 | p99 | complete | unsaved | cores: stations, mergers, gateways | GB |
|---|---|---|---|---|---|---|
| [0.9.0](measurements/machines/hubs/region-0.9.0.json), with its own senders | 877 ms | never | 95.3% | 0.20%, void | 52, 26, 1.7 | 168 |
| [first run](measurements/machines/hubs/region-1.json), profiled for 13 s | 767 ms | 1,440 ms | 99.92% | 0.095% | 21, 23, 1.4 | 140 |
| [second run](measurements/machines/hubs/region-2.json) | 843 ms | 1,440 ms | 99.89% | 0.009% | 21, 23, 1.5 | 142 |

**The aim of 700 ms is missed, and we changed nothing in the gateways.** The status still blames them for the most slow answers, and a gateway holds its lock for about 0.2 s of each second. But that is not the whole tail.
A merger of 3 cores took 0.7 to 1.6, and the two that we asked had deferred 11 and 16% of their queries to one worker. One had suspended a query, which is the likely source of the gaps.
Mergers of 6 cores would have told the two causes apart, and were not tried. Registering the queries took about 90 s, and 166 with 0.9.0.

## `roadside`

[The first run](measurements/machines/hubs/roadside-1.json) completed 87.5% of all windows, and 89.3% of those far from the dark third, where it had been 86 and 87.5%. **The aim of 99% is missed.** Its load began although some groups were still changing seats, since on those hosts they never all stopped.

The windows are lost from second 40, long before the power fails. When 400 stations die in 30 s, and a seat moves only after 30 s, about a hundred groups lose a second member before the first is replaced.
Some 20 s of such a group can be [in doubt for good](bugs/two-deaths-leave-seconds-in-doubt.md), and a query that needs them is `incomplete` until its window has passed. Copying the spare's frames does not touch that.
Replacing a dead member within 5 s should spare five sixths of those groups, at the cost of a copy at every short outage. It is untried, and would not reach 99% either.

[The second run](measurements/machines/hubs/roadside-2.json) is void, for two reasons.

- **Two of the twelve senders panicked.** With its first stations down and the next three avoided, a Go sender could pick its scout as the last resort, replace that scout in the same step, and send on the stream that it had just closed.
  0.9.0 has the same code. It now picks again.
- **The leader fell behind, and we did not find out why.** It took a whole core, on a machine that lost or spent three more, and no status came for 235 of the 300 seconds. It began 42,000 epochs where the first run's began 24,000, and 3.5% were unsaved outside the dark third.
  We have no profile of it. It may be a loop: stolen CPU makes groups hand over, and hand-overs keep the leader busy.

## Five hundred machines

These hosts were quiet, and the clocks were within 3 ms after the two runs in which we looked.

| stations | p50 | p99 | over the whole city | cores: stations, centre | before hubs: p99, and those cores |
|---|---|---|---|---|---|
| 486 | 592, 600 ms | 683, 673 ms | 839, 775 ms | 2.2, 3.0; 2.3, 3.1 | 660 ms; 3.8, 2.1 |
| 972 | 634, 634 ms | 807, 851 ms | 1,050, 1,160 ms | 4.6, 5.9; 4.6, 5.9 | 691 ms; 7.1, 3.7 |

A hub of one core carries its shards: the busiest took 0.1 cores for 230,000 readings a second. The stations take three fifths of the cores that they did, and the centre half as many again, so the sum is as it was.
**The latency is worse,** by 20 to 45 ms at the median. Most readings now cross one more link, of 10 ms. We did not find the rest, nor why the mergers cost more.

**The power cuts went worse than before hubs, too.** The western third and the leader's machine, with a merger and in two runs a gateway, were frozen in second 45 and then lost their power. They were started again in second 90, or about 103 in the second run.

| stations | groups that stopped for about 20 s | windows complete: all, far | unsaved outside the third |
|---|---|---|---|
| [36](measurements/machines/hubs/stations-36-power-loss.json), the rehearsal, in which the leader's machine had no merger | 0 of 12 | 100, 100% | 0.01% |
| [486](measurements/machines/hubs/stations-486-power-loss-1.json) | 3 of 31 | 89.7, 93.9% | 1.8%, void |
| [486](measurements/machines/hubs/stations-486-power-loss-2.json) | 1 of 31 | 93.8, 100% | 0.26% |
| [972](measurements/machines/hubs/stations-972-power-loss.json) | 6 of 61 | 89.4, 93.3% | 1.3%, void |

Hubs sit in threes, each of which has three groups on the same three stations. In the last run two such threes had two stations in the west, and so 96 shards stopped for 23 s, and were in doubt until the return.
That share is what [placement leaves](cabinets.md#members-were-apart-in-one-direction-only) of any groups. Before hubs the western third stopped none of 300 or 972, and we did not find out whether that was luck. Zones are the remedy where the feeders are known.

The reports' counts of stations down and of groups that "lost every member" are too high, since a new leader calls stations down until it has heard them.

## `nation`

`bench part` did not take this profile. Now the first part puts the network and follows its tables. Two machines of 6 cores and 24 GB sent the load, and a round trip between zones took 2 ms, which was the least to be had.

| run | commit | |
|---|---|---|
| [1](measurements/machines/hubs/nation-full-disks.json) | 0fe1ba2c | Void. We gave it disks of 8 GB, which were full after 320 s. The stations shed and said why. |
| [2](measurements/machines/hubs/nation-short-records.json) | 0fe1ba2c | p99 726 ms, all saved, 10.3 cores. Void: the records had no room for the ages of late readings, so only 722 answers were checked. They now have eight times the room. |
| 3 | 09d04882 | We stopped it, since its records would have been as short. |
| 4 | 09d04882 | No report. From second 128 members stalled and were replaced, and the senders ran out of memory. |
| 5 | 79c16518 | No report. It stalled from second 80, had recovered by 165, and the senders ran out of memory after 255 s. |
| [6](measurements/machines/hubs/nation.json) | 1dc66766 | Valid. The senders had a `GOMEMLIMIT` of 19 GiB. |
| 7 | 1dc66766 | No report. From second 155 writers kept changing, and the senders ran out of memory. The stations had saved 564 M readings, shed 56 M and called 23 M `unknown`. |

We first read runs 4 and 7 as a stop of all saving, and were wrong. The benchmark counts a supplier's second only when all its readings have ended, and keeps it in memory until then.
Later commits have mended causes of such shedding, and **have not run on these machines.**

Separate machines did not help: p99 was 726 and 787 ms, where [one quiet machine](../docs/performance.md) does better. Messages between zones were 86 bytes a reading, of which 18 were frames fetched for new queries.
From about second 240 some of those got no first answer: 17 of 718 in run 6. The restarts and the dark zone of `--upkeep` were not tried.
