# A stated width, and send windows

**Problem.** Mergers [guessed at the link from delay](narrow-link.md): they probed its width, estimated its queue, adapted a rate for fetches, and did without the eastern groups.
Everything else that makes a frame late looked like a narrow link, so a machine that was short of CPU packed its frames and lost groups. A merger took over its partner's delays, so one slow link
hurt both. Nothing bounded the queue: 6 M readings a second on 12 Mbit/s lost a fifth of all windows in two runs of three. The design and its results are in [the plan](runs-of-the-plan.md#a-narrow-link-to-the-centre).

## What the window counts

| option | |
|---|---|
| TCP's own unacknowledged bytes | It needs no message, and a merger's kernel acknowledges even when the merger has no core. But a proxy acknowledges too, and hides the link. Not built. |
| A fixed number of bytes | Frames range from 100 bytes to a megabyte. With 32 KB, 400 stations could queue 5 s of a link of 40 Mbit/s, and a busy station would wait a round trip for each 32 KB. Not built. |
| **Two frames, and none older than 750 ms** | It fits every group, and bounds the queue at two seconds' frames. A confirmation needs no room, so a wide link never waits for an acknowledgement. |

The age was first a second. The next speculative frame then just got in, which doubled the plain frames that had to drain.

**We first freed a window after 5 s,** in case an acknowledgement was lost. On a link too narrow for any form, the simulated queue then passed 6 s and kept growing. A group now sends a small `Blocked`
message in place of the frame, and the reply frees the window. The same message tells the merger of the shortage.

**We first turned to the partner whenever a window was full.** On a shared link that doubled the window, and hid the shortage for 20 s. A group now turns only when the partner's reply to `Blocked` overtakes
the frames, which cannot happen in a shared queue. That replaced claims and standby.

## Who changes the form

A station could do so alone, a round trip sooner. But then only the groups at the back of the queue would change, until the link was just full, and answers took 1.4 s. So a merger decides,
and takes all its groups along when over a sixteenth of them are short.

A window also runs out when a merger has no core, and packing would make that worse. So a merger that has kept messages waiting ignores the shortage.
A station that had no core took its own unread acknowledgements for a shortage too, which a change of timing elsewhere brought out in the simulation. It now leaves that time out.
That is the only delay that is still measured, and it can only prevent a change. A station had a like rule for its own late frames, whose gain did not show.

A merger is told once two frames have found the window run out. The runs are those described [below](#each-part-switched-off).

| frames | first second on time, width not stated | runs at half size, with a stated width, that began with all groups in panes |
|--:|---|---|
| 1 | 9 to 11, in the small city | 1 of 3 |
| **2** | 13 to 14, in both | 1 of 33, counting those with another part switched off |
| 3 | 13 to 16, at half size | 0 of 3 |

**A stated link can still be taken for too narrow.** It happened before any traffic, while thousands of queries were being registered. We suspect their orders, which acknowledgements must wait behind.
Groups then send panes for five minutes. That costs CPU and spends error within the bounds, and did not raise latency on a quiet machine. It is not mended.
At full size on 16 cores, it happened in three of the four long runs with the stadium, and in none of the three with 80 Mbit/s.

## Recovering

A link that nobody stated is first offered three times what it carries. These are single runs of 64 stations on 6.4 Mbit/s, on a busy machine.

| | seconds until answers were on time |
|---|--:|
| The window alone | over 35 |
| With orders sent before the first packed frame, and frames kept through a broken connection | 32 |
| With the age at 750 ms | 30 |
| With fetches held back while many groups' frames wait | 13 |

We expected the queue to be the cost. It was the fetches: TCP lost so many packets that busy groups fell silent, and their frames were then fetched as well as delivered.

## The stumble

The dense run still stumbled once, about 35 s in, and we suspected fetches and the packer in turn. Counting the link's bytes showed that it was the other direction.
The coordinators recorded every log's commit index once a minute, and sent the rows to all stations at once, so acknowledgements waited behind them.
Groups now take turns, and p99 went from about 2 s (three runs) to 940 ms (one). That count also showed that a station's heartbeat took 1 KB, as much as its panes. It is now a third of that.

## Fetches

We tried letting each merger fetch for itself, which would delete the relay of replies. Latency was the same, but fetches took 56 Mbit in place of 31 in a minute of the dense run,
and a new query's first answer in `backhaul` had a p99 of 9.4 s in place of 4.9, one run each. The relay stays.

The rates of fetches are gone. A merger has only so many under way, each for so many bytes, and a late frame is fetched once its group is silent, one at a time if many are.

A station used to space its replies by the spare part of its stated uplink. It now sends one when nothing is queued for that peer. In the simulation, with live traffic at three loads:

| readings a second | slowest frame, spaced | not spaced | 90 s of history, spaced | not spaced |
|--:|--:|--:|--:|--:|
| 500 | 762 ms | 761 ms | 11 s | 9 s |
| 900 | 573 ms | 662 ms | 22 s | 19 s |
| 1,200 | 773 ms | 647 ms | over 30 s | 23 s |

Replies now have a fixed quarter of a station's uplink and CPU, in place of what was measured to be spare. A follower that catches up already had such a window.

## Each part switched off

These runs lasted 60 s, on separate machines with eight cores, at 5756d9e with a switch for each part. None of 53,648 checked answers was wrong.
The *small* city has 64 stations and 800 queries on 6.4 Mbit/s, *half size* has 200 and 2,500 on 20, and *dense* has 100 stations, 1.5 M readings a second and 125 queries on 3.
The machines differ in speed, so differences of under 50 ms mean little, except where each machine ran both cases. Six runs on the slowest shed readings for want of CPU, among them the third of the dense ones below.

| small city, width not stated | first second on time | complete |
|---|---|---|
| with everything | 14, 14, 13 | 89 to 93% |
| without the window | 30, 29, 34 | 61 to 69% |
| with only its age, and no limit of two frames | 16, 17, 14 | 88 to 91% |
| without taking all groups along | 35, 31, 26 | 57 to 71% |
| without orders before the first packed frame | 20, 18, 20 | 79 to 82% |
| without holding fetches back while many groups wait | 36, 44, 38 | 44 to 54% |
| without waiting for a frame that may still come | 17, 17, 17 | 83 to 84% |

| width stated | city | with, ms | without, ms | |
|---|---|---|---|---|
| Relaying frames | small | p99 698, 749, 688 | 1,050, 1,140, 1,110 | stays |
| Leaving a fetch to the partner | small | first answer's p99 1,120 to 1,150 | 1,370 to 1,850 | stays |
| Packing before the traffic begins | small | p99 698, 749, 688 | never, 4,240, 4,400 | stays |
| Waiting for a second's last frames before a build | small | p99 698, 749, 688 | 892, 714, 819 | stays |
| Precomputing while the last frames cross | half size | | p50 higher on six machines of seven, by 1 to 155 | stays, on thin evidence |
| Few fetches under way | dense | p99 911, 877, 1,130 | 1,490, 897, 1,240 | stays, on thin evidence; the small city gained nothing |
| Replies of two live frames' size, and not 8 KB | dense | the same | 1,100, 962, 932 | stays |
| A longer timeout for a fetch | dense | the same | 897, 900, 892 | **deleted**; the small city gained nothing either |

We had meant to give replies a fixed 4 KB. With that and the usual timeout, the dense p99 was higher on six machines of seven, with a median of 888 ms in place of 831.

Other parts matter only in faults, and a test fails without each: turning to the quicker partner, resending to it, a busy merger's restraint, reminding a silent or restarted station, resending orders,
the pause between a request's retries, the size of a reply, sending it only to an empty queue, and throttling a follower that catches up.
Three parts stay although the tests that we ran passed without them: a queue's pause after failures, the demotion of a fetch that keeps failing, and the spacing of replies by CPU. Each bounds work, and we measured no run that needs it.

Three refinements of retries were deleted. One came back, since without it a dead former member holds up every fetch.
Sending the first orders from only one merger of a pair was tried and left out. We have no figures for it.

## The final runs

[The plan](runs-of-the-plan.md#a-narrow-link-to-the-centre) has the table for 4a04d78, and [backhaul.jsonl](measurements/backhaul.jsonl) has excerpts of its 32 reports. None of 98,308 checked answers was wrong.

| aim | result |
|---|---|
| `backhaul` with the stadium, 900 ms | **Missed.** At half size it took 963 to 1,180 ms, and shed too much. Three runs of 60 s at 5756d9e, on other machines, had 939, 855 and 853 ms and shed at most 0.03%. We do not know whether the machines or the code made the difference. |
| `--untold`, 900 ms from 15 s on | Met in two runs of three at half size, and missed by 30 ms in the third. Missed at full size. |
| The link halved, likewise | Met in one run of three at half size. Missed at full size. Compact frames fit both widths, so no form has to change in this run. |
| The dense run passes with error, and fails without | Met at a quarter of the size. At full size it fails without error, and 16 cores could not save the readings in either case. |

**We had no quiet machine large enough for the full size.** On 16 cores the senders' own p99 lag was 60 to 910 ms, and in some runs other work kept the machine's other half busy.
The code of 3dfabaf had the same p50 there, 884 ms against 870, in one run of 20 s each. An earlier run there, at 5756d9e with the stadium, was void too, with p99 at 1,980 ms. These single runs were made on other machines, at earlier commits:

| load | link, Mbit/s | p50, ms | p99, ms | complete | form at the end | |
|---|---|---|---|---|---|---|
| `backhaul` | 40 | 724 | 878 | 100% | compact | 16 cores |
| | 40 | 889 | 1,590 | 100% | compact | beside another run, on a host that withheld its CPUs |
| `stadium` | 40 | 771 | 902 | 100% | compact, 4 groups panes | 32 cores |
| `backhaul --untold` | 40 | 730 | 975 from 15 s on | 92% | compact | on time from second 16 |
| | 40 | 899 | 2,260 from 15 s on | 90% | compact | from second 19; on that same host |
| `backhaul --halve-at 30`, 90 s | 80, then 40 | 798 | 915 from 15 s after | 100% | compact | beside another run |
| dense, `--plan full` | 12 | 816 | 940 | 100% | panes | 32 cores |
| dense, `--plan fractions`, 25 s | 12 | never | never | 4% | compact | fails |

**Where the time goes.** Frames take two fifths of the link, and half with the stadium, so a second's frames need 400 to 500 ms to cross. They are packed first and built afterwards, and only part of that falls within the grace.
In the full-size runs most seconds had a p99 near 880 ms, and some near 1.6 to 1.9 s. The gateways blamed delivery for over 90% of the slow answers in the three reports that we read.
Both designs have now missed 900 ms. We tried smaller heartbeats, precomputing while the last frames cross, and an earlier change of form. Sending most of a second's readings a round earlier would use the link's idle half, and has not been tried.

**The two attacks on delivery hold,** in three runs each on a machine of their own.

| attack | a distant query's slowest answer, before and during | the project's test |
|---|---|---|
| Twelve areas whose parts cross, with compact frames | 502 to 505 ms, then 512 to 523; no reading lost | `TestAreasWhoseEdgesCrossHurtNobodyElseAtAMergerOrAStation` |
| One merger's link is cut to 14 KB a second | 502 to 503 ms, then 503 to 506; its partner missed no group | `TestAMergerBehindANarrowLinkOfItsOwnCostsItsPartnerNothing` |

The first failed in two runs of three on cores that were overloaded by other work, with answers of up to 3.1 s and up to 1.8% of readings late.

## Size

These are the files for the link, forms, relaying, orders, fetches and both throttles. Constants are the named ones, and numbers in the code other than 0 and 1.

| | f75193c | now |
|---|--:|--:|
| mechanisms | 11 | 9 |
| constants | 137 | 72 |
| lines | 2,454 | 2,224 |

The aim was half the mechanisms and under half the constants, and both are missed. Four mechanisms that guessed at the link went, and two came: the window, and a merger's request for a smaller form.
