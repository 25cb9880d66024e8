# One quota, and why the pair collapsed

This is the third design of admission control, after [waiting time](admission.md) and [idle cores](idle-cores.md).

## The problem

With pairs, `bench --profile overload` did not recover from its peak. In each of three runs at full size next to nothing was settled afterwards, and with two smaller clusters beside it there were up to 1,400 switches and 350 fences.
And `review/aimed.py overload`, which overloads narrow uplinks, failed two runs of three.

We logged every station's rounds and messages, in a quarter of the city on two cores of a busy machine. Two runs of one program there saved 342,000 and 699,000 readings a second at the peak.
So those runs show causes, and cannot measure a change by itself.

## The causes, and what was done

| cause | how it showed | change |
|---|---|---|
| The kernel shares full cores equally. | The busiest station needed 3% of a core for its usual load, and got 1 to 2%. Its rounds waited 3 s, and the median station's 0.1 s. Most answers need the busiest. | A station asks for a share that fits its usual load. It then got 6 to 7%. |
| To shed a reading cost over half of what it costs to save it. | 200 ns each: it was located twice, and remembered in a map. | It is located once. On full cores the first thousand are remembered, and more only if they come again. Routing fell from 16% of the cores to 7%. |
| A surge became the usual load. | One that filled the cores in 2 s set the first limit at 1.2 times itself. Stations lifted their limits at any quiet round, with no core idle. | On full cores a surge is judged by the usual demand, each round cuts a fifth of the excess, and no limit is lifted. |
| A share was reckoned from what the station had read. | A station that read a quarter of its input shed nothing. | A quota bounds what is taken. It replaces the rounds in which everything was shed. |
| An idle spare always seems quicker. | Each switch had the open seconds decoded and sent again, four times a second, and was followed by a hand-over back. | A second's more patience on full cores: 178 switches became 87, and 20 to 40 with the rest. |
| A writer that is behind cannot ask its routers to shed. | Its request lapsed, and what they sent came back `unknown`. | On full cores, routers shed for a writer whose acks are overdue. |
| Each shed resend was reported to its group. | As many messages as if it had been forwarded. | Only those of the last three seconds are. |
| A large batch of resends was admitted whole. | 2,000 of them filled a 1 Mbit/s uplink for half a second, and all live readings were then shed. | The quota takes as many as the uplink has room for. Of those near their horizon it takes some even while live ones are shed. |
| A station whose own thread is full has punctual timers. | Readings aged in its sockets, and all were late. | Its own CPU time counts as a shortage. JSON above the limit is refused undecoded. |

The idle share is now read only every 5 s while all is calm. Reading it in each round was 3% of the stations' CPU.

## Wrong guesses

- **The quota alone gained nothing on full cores.** In three alternating runs on 32 quiet cores, 100 stations on three cores saved 1.21, 1.22 and 1.30 M of 3.2 M a second with it, and 1.38 and 1.36 M without; the third was disturbed. At full size both collapsed.
- We never let a light station shed its usual load, since in one run the stations took as much CPU while they saved nothing. But shedding a fourfold surge can itself take the room. It may now go down to half.
- The Go sender no longer left a station that called old readings `unknown`. It then went back and forth for ever between two bad ones. It now bears with that only from one that is shedding.
- We suspected searches of the log. They took under 5%.

After these changes `aimed.py overload` still failed on a loaded machine, with no live reading shed. Its senders resend what was shed, those resends were `late` and outnumbered the live readings, and that lowers `observed` by the documented rule.
The check now allows for that where its senders saw nothing of the second shed.

## What still decides outside the controller

The ways in refuse what they have no memory for, or what a token's rate has made late. A writer refuses batches for which its log has no room. All three are bounds on memory, which hold whatever the controller believes.

## Results

**The cluster now recovers from a peak, but the aims are missed.** They were 90% of the most that the cores can save, and 99.9% of windows within 2 s, at twice that load.

These are three alternating runs of [compare.sh](../experiments/overload/compare.sh) on 32 otherwise idle EPYC cores, which has four clusters side by side. *After* is d7107ad5. *Before* is a slightly earlier commit with these changes and [the poller](many-connections.md) taken out, so it also lacks a few other gains.
The host was disturbed in its first run. A run whose senders had not settled after 76 s gave no report. No checked answer was wrong, of about 80 in each report.

| load at the peak | saved there, M a second | windows within 2 s, % | before |
|---|---|---|---|
| 100 stations on three cores, 2.4 M | 2.34 | 100 | no report; collapsed |
| 3.0 M | 2.55 | 98 | 1.48 M, 72% |
| 3.6 M | 2.34 | 93 | no report |
| 6 M | 1.56, 1.57, 2.09 | 89, 86, 93; all were complete, and the p99 was 3.5 to 4.0 s | no report; one collapsed |
| 400 stations on six cores, 6 M | no report twice; 2.16 | 4; half were complete | no report; all collapsed |

So at 2.4 times the capacity, 61 to 82% of it is saved. From 5 s after the peak, every report has all readings saved and all windows within 2 s.
At full size, 1.8 to 3.1 M readings a second were settled as saved in the last 15 s of each run, against at most 0.15 M before.

The benchmark called such runs void. It allows 0.1% unsaved outside the peak, and shedding goes on for a round or two after its end.

By JSON there is only one run of each way, with three stations on one busy core and a peak of 1.4 M a second. They saved 0.35 M by HTTP and 0.57 M by MQTT, with every window within 2 s. Their highest steady rates were not measured.

## The end of a surge

**Shedding no longer outlasts a peak, but the aims are still missed, and `overload` has had no valid run.**

The benchmark allows 0.1% unsaved outside the peak, which is 6% of one second's readings. A share that is reckoned from past rounds cannot meet that, and a writer's share reaches its routers a round later still.
So a router now estimates each second's demand from the readings' own times, in the batch that it is about to shed from. Where that has fallen by a factor, it keeps so many times more, of its own share and of the writer's.

This is one alternating pair of 45 s at full size, on 32 quiet cores that both peaks and a `centre` shared. *Before* is f8860670. *After* also has the changes for [centre](centre.md).
Four earlier runs on that new machine gave no report in time; in three of them its host withheld 700 core-seconds.

| peak | | the two seconds after it, M saved of 2.0 | unsaved outside it | saved at it, M a second | its windows within 2 s |
|---|---|---|---|--:|--:|
| 6 M | before | 1.4, 1.9 | 1.1% | 2.62 | 81% |
| | after | 2.0, 2.0 | under 0.1% | 2.83 | 90% |
| 9 M | before | 0.9, 1.8 | 2.2% | 2.39 | 22% |
| | after | 2.0, 2.0 | under 0.1% | 2.50 | 76% |

No checked answer was wrong, but only about 40 were checked in each, which makes a run void.
Three full-size clusters side by side at 376dbbdb, with peaks of 3.5, 6 and 8 M, then all collapsed *before* their peaks and did not recover. Their senders, on cores of their own, lagged by 8 to 22 s, and the host withheld 164 core-seconds.
We put that down to the machine, but have not shown it. So the highest steady rate of six cores is still unknown.

The rest are runs of 110 stations on two cores of a busy machine, with a usual load of 0.55 M a second. They bore a peak of 1.3 M with 97% saved. Of 2.4 M they saved from 0.61 to 1.30 M, depending on the neighbours.
Once that machine was quiet, 2.4 M was hardly an overload: two runs saved 2.29 and 2.37 M, with every window within 2 s. So the runs below say little of the capacity.

| tried, side by side with the code as it is | saved, M a second | windows within 2 s, % | |
|---|---|---|---|
| On crowded cores, no extra commit for a batch that was held up | 0.79 against 0.79 | 99 against 84 | One pair, within the spread of like runs; not kept |
| In a surge with no idle time, cut to 0.7 of the usual load at once | 0.79 against 1.30 | 100 against 100 | It only lost readings, as deeper cuts have before. |
| Counts and shares of shed readings are coded by hand | not timed by itself | | CBOR took 3% of the full cores. Kept. |

A trace and a profile show where the rest goes.

- The peak's whole first second is taken, since the cores are not yet full when it is read. The nodes' memory grows by half meanwhile. Answers are late until that is worked off.
- The slowest groups then had a small station as backup. Those keep the lowest priority, and their timers were up to 1.5 s late.
- On full cores a round's wave is smeared. Sending took 1.7 times its usual CPU, the log 1.9 times, and the mergers 1.7 times, since they build much of a second twice. Routing and shedding took under a tenth of the cores.

To limit a step before the cores are full would also shed at a failover, which doubles a neighbour's load. We did not build that.

## What is left

- A step is noticed after about a second, when seconds of work are queued. The limit then falls to the usual load, and takes 5 to 10 s to climb. These peaks lasted only 15 to 18 s.
- Under overload a station sends about half as many messages again, for extra commits and for counts of what was shed.
- At full size the usual load and the shedding of the rest fill the cores, and light stations keep at least half of their usual load. That case was not traced again.

## With hubs

**The aims are still missed, by far.** Hubs brought a new fault. A writer reckoned the share to shed from the readings that reached it, which its routers had already shed from. So it asked for 60% in one round, for nothing in the next, and was flooded.
With a group for each station that hardly showed, since four fifths of a writer's readings came from its own senders. While it asks for shedding, a writer now adds its routers' counts of shed readings to its demand.

These are `overload --stations 200 --queries 2500 --node-cores 3 --peak-rate 6000000 --seconds 45`, with a usual load of 1 M a second. The two versions ran in turn on a machine of 32 cores, beside four other clusters on cores of their own.
Those differed a little between the versions, and the host was disturbed in the first run. Five of the six runs were stopped after 78 s, before their reports.

| | p99 of the last 5 s, which begin 10 s after the peak | saved at the peak, and its p99 |
|---|---|---|
| before | never, never, never: all three collapsed | no report |
| counting what routers shed | 673, no figure, 789 ms; the second had 1,170 over its last 10 s | 0.85 M a second and 2,410 ms, in the one report |

So the cluster recovers again, but at the peak it saves less than its usual load. The capacity of those three cores is between 1 and 2 M: all six runs of `city` that began at 2.0 to 3.5 M collapsed at once, and did not recover.
**A cluster that starts overloaded has no usual load to fall back to,** which may be why.

On one core of a busy machine, with 48 stations and a peak of eight times their load, routing and shedding took a quarter of the stations' CPU, and the rest of the profile was flat. Senders resent from 0.5 to 13 M of 28 M readings in like runs.
A third of that routing was finding the owners of lent cells, which now takes one lookup; that was not timed by itself. Those runs varied too much to tune by.

Not tried: senders that drop the share themselves, which would save the reading and the acks; and no hedges while any station sheds.

### The limit for delayed readings

Delayed readings may fill 0.85 of a station's CPU limit, where they had 0.6. `feeds --surge --station-cores 0.1 --stations 24 --queries 300 --seconds 45` was run six times with each, in pairs, beside the runs above.
**Neither limit holds.** All twelve had windows that were never complete, and none had ended after 78 s. These are the median answers of their last 5 s, in ms:

| 0.6 | 2,020 | 691 | 4,500 | 3,180 | 762 | 857 |
|---|---|---|---|---|---|---|
| **0.85** | 1,840 | 899 | never | never | 984 | 1,320 |

So 0.6 is somewhat better there. The limit was left at 0.85, since the cause lies elsewhere: we suspect that two thirds of this surge is delayed, and so cannot be lent.
