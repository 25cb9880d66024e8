# An overload went on after its peak had ended

Fixed, but for a limit. Late answers.

**How it showed.** Two of three runs of `bench --profile overload` had not recovered 30 s after the peak. After a first mend, [two runs](../cost-of-the-fixes.md#resends-and-overload) still took 19 and 24 s,
and others recovered and then dipped to 83%. And a station that had been paused in a surge still shed 40% of its readings 7 s after it woke, from the moment that it led its group again.

**Cause.** Traces of every station's rounds showed five.

- On a shared machine only the largest stations waited long, so the small ones shed nothing, and searched their logs again for each round of resends.
- A limit began from the demand of the last two seconds. A station that was held up has just lost its senders and its groups, so that was far too low. One with a usual load of 53,000 a second began at 1,000.
- A limit rose by 3% a round, or by the machine's idle share in three rounds, which is little for one station among 400. That station needed 16 s.
- Old readings were either all shed or all taken. So all the resends that a peak had left came in at once, and made a new shortage, for which live readings were shed.
- A leader whose seal was late counted the old readings that its routers had shed as live demand, and so saw a surge where there was none.

**Fix.** Stations [read the idle share of their cores](../idle-cores.md), and shed alike. A second that was asked about [stays in memory](resends-never-settled.md).
A limit begins no lower than the station's usual demand, and goes straight back to that in the first calm round after a surge. Its steps grow, up to a fifth, while nothing waits.
After a shortage, a station takes old readings by degrees: from 500 in a round, and a fifth more in each. The clock says which forwarded readings are old.

These are three runs with `--node-cores 10 --peak-rate 12000000` on 32 quiet cores. No answer was wrong, and after the peak over 99.99% of the windows came within 2 s.

| saved in the first and second second after the peak, % | then under 99.5% | left `unknown` or `expired`, of 480 M |
|---|---|---|
| 50, 96 | 98 and 99%, from 19 to 21 s after it | 529,521 |
| 68, 99 | never | 111,368 |
| 61, 98 | 95, 95 and 98%, from 21 to 24 s after it | 65,965 |

All three are still void, since what is shed in that first second is alone more than the 0.1% that may be unsaved outside the peak.
The cause of the two small dips is not known. In an earlier trace of a like one, the cores were full for two seconds, and every station saw that.

Later runs, on slower machines, were traced round by round. These are all of them. No answer was wrong.

| code | idle before the peak, % | saved at the peak, M/s | all saved, s after it | windows within 2 s, s after it | `unknown` | `expired` |
|---|---|---|---|---|---|---|
| 0.5.0, with [the witnesses' pause](witnesses-replaced-a-file-for-each-change.md) | 33 | 1.5 | 17 | 9 | 6,993,272 | 1,037,796 |
| with [a try that was undone](resends-never-settled.md) | 14 | 0.7 | **not in 30** | **not in 30** | 8,131,695 | 13,066,438 |
| with the witnesses' one sync, and [resends in their place](a-resend-waited-behind-a-backlog.md) | 35 | 1.0 | 16 | 7 | 262,731 | 434,158 |
| the same | 46 | 1.7 | 2 | 0 | 233 | 1,932 |
| the same | 47 | 2.7 | 2 | 0 | 7,714 | 335 |
| the same, with a last change to resends, on a host that withheld a core on average | 36 | 0.7 | **not in 30** (91%) | 10 | 8,340,869 | 5,993,934 |

All are void, and at this peak every run will be. A station sheds the share of its vehicles that its last two rounds called for, so the first second after the peak saves at most about half.
That is 0.8% of the readings outside the peak, where 0.1% may be unsaved. They are told `shed`, so no promise is broken. In the slowest runs, too few windows were complete for the checks as well.
The windows that were not complete before the peak are those of its last second, which is sealed after the peak has begun.

The time to recover follows the room that the usual load leaves. Where there is little, the busiest stations get too small a share of the cores even to shed what they are sent, and their senders' backlogs outlast the peak.
A quarter of the city was whole after 2 s on three cores, of which half were idle before the peak. On two, with a third idle, it saved only 60% after 30 s, in both of two runs with 0.5.0's stations.
So the 30 s were met in every run with about half of the cores idle under the usual load, and in only some with a third.

In the last run of the table the senders fell 17 s behind, and nothing of five seconds was saved. Ten to twenty seconds after the peak, a third of the stations still shed live readings.
The simulation shows a like case: senders stall for 5 s during a peak, and a load that fitted is saved in full only after 28 s. Its trace shows that the limit begins anew from a usual demand that fell during the stall, and then rises by 3% a round.
One try let the usual demand fall six times more slowly. Of six such cases it helped two and harmed three, so it was not kept.

Traces of a quarter of the city, with its nodes on two cores, then showed two ways in which an overload lasts.

- **The senders fall behind, and a station forgets its usual load.** While they offer only old readings, the live demand is next to nothing, and the usual demand follows it down.
  One station's had fallen to 4,700 a second when its real 63,000 came back. It took that for a surge, and held its limit at 11,000, while other stations spent the spare cores on old readings.
  A shortage at such a time also cuts the limit to the demand of the moment: from 19,700 to 1,000 in two rounds, at another station.
- **The senders keep up, and the stations do not.** The cores are never idle in the 30 s after the peak, although the busiest stations shed most of their live readings and few old ones are taken.
  Those stations' work waits for 0.5 to 4 s, and 10 to 30 M readings end as `unknown`. What took the cores then was not known.
  In one short profile, from 5 s after the peak, the ten busiest stations together got only about a fifth of a core. A sixth of that went on remembering which readings they had shed (`shedSet`).

A second try mended the first of these, and is now part of the fix below. The usual demand did not fall during a shortage, or while old readings outnumbered live ones. It was a plain mean over a station's first rounds.
And a limit that had fallen while senders were behind went back to its first value in the next calm round. With that, the three tests that were expected to fail passed, as did the stations' long tests.
Six simulated cases were all at 99% or more from 4 s after the peak, where one had needed 16 s. But on real processes it was no better, so it was not kept then.
These are all the pairs, each run side by side with `--stations 100 --queries 1250 --node-cores 2`, 500,000 readings a second and a peak of six times that. Other work shared the machine. No answer was wrong.

| pair | senders behind, s | saved 30 s after the peak, %: without, with | `unknown` or `expired`, M: without, with |
|---|---|---|---|
| with an earlier form, which only kept the usual demand and took the mean | 10 | 81, **100** from 22 s | 1.1, 4.8 |
| with the try | 2 | 43, 71 | 44, 30 |
| the same | 0.2 | 64, 64 | 34, 40 |
| the same | 0.4 | 84, 88 | 18, 26 |
| the same, at 430,000 a second | 0 | 80, 55 | 23, 33 |

Only the first pair was of the first kind. In four of the five, more readings were left without a final status. Perhaps the higher limits take cores that the stations do not have.

**Cause of the second kind.** Profiles of whole cores, and traces of every station's rounds, showed a loop. On full cores the kernel gives each process an equal share, which is less than the busiest stations need.

- To remember a shed reading cost several times as much as to shed it. So at six times its load a busy station fell behind its senders, whatever it shed.
- A station measures its demand by what it reads. One that was offered about 500,000 a second had time to read 90,000, and so, with a limit of 71,000, shed only a fifth. The further behind it was, the less it shed, and what it took ended `unknown`.
- Its senders' streams timed out, and their backlogs and resends went on after the peak: up to about a million old readings a second, beside 0.5 M live ones.
- It lost its groups. A small follower took over, saw a busy group's usual 60,000 a second as a surge, and held its limit under 3,100 for as long as it led.
- The rest followed from late stations. In one profile the mergers, gateways and coordinators went from 32 to 74% of a core, much of it to build late seconds. Reading senders' batches went from 4 to 15%, searching logs from 0 to 6%, and the stations' collectors from 3 to 6%.
  In one run the coordinators replaced 128 members.

**Fix of both kinds.**

- A station whose work waits half a second on full cores takes nothing from its own senders for a round, and does not take the room that this makes for a reason to raise its limit. That needs two such rounds running, or one in a surge.
  It must also be offered a fifth more than usual, old readings included, and over 1,000 a second.
- A router remembers at most twice the station's usual demand of a second's shed readings, or twice its limit if that is higher. Beyond that it remembers none for five seconds, and counts every copy.
- A new leader takes what its groups have lately saved for its usual demand.
- While old readings outnumber live ones, the usual demand does not fall, and a limit is neither lifted nor left below its first value once it is calm. Over a station's first rounds the usual demand is a plain mean.

Other work slowed the machine so much that a quarter of the city no longer fitted on two cores. So these pairs are of smaller cities on one core each, side by side, with 5,000 readings a second and 12.5 queries for each station.
Each cell has the figure without the change, and then with it. The stations' own counts give the last two columns, and some runs were stopped a few seconds after their load. No checked answer was wrong.

| change | stations, peak | idle before, % | saved 22 to 29 s after the peak, % | told `unknown`, M |
|---|---|---|---|---|
| the whole fix | 26, 10 times | 19, 21 | 15, **86** | 3.1, 1.2 |
| the same | 26, 10 times | 23, 25 | 10, **97** | 3.4, 0.9 |
| the same, with no peak | 26, none | 27, 25 | 100, 92 (of the whole last phase: 98, 98) | 0.1, 0.1 |
| without the part for new leaders | 26, 10 times | 28, 24 | 8, 46 | 3.4, 0.5 |
| the same | 26, 10 times | 25, 26 | 31, 79 | 1.6, 0.7 |
| an earlier form, in which a flooded leader had its routers shed everything too | 28, 8 times | 35, 39 | 100, 100 | 1.2, 0.5 |
| much the same | 31, 6 times | 7, 2 | 24, 33 | 2.6, 0.6 |
| only a bound on what is remembered | 20, 6 times | 33, 31 | 100, 100 | 0.3, 0.3 |
| the same | 36, 6 times | 0, 0 | about 7, 20 | not summed |

The earlier form failed in the simulation: routers go on shedding for 1.5 s, and the idle cores then raised the limits fivefold.
Of four single runs of the quarter city, none recovered: two without any change, with a third of the cores idle, and one each with the earlier form and with whole batches refused unread, where the usual load alone filled the cores.
One more pair set that refusal against the bound alone (25 stations, 9 times). It left fewer old readings, but was not kept, since what is counted is then no fair sample and `observed` only an estimate.
In one pair of `bench --profile resends` with 20 stations on one core, 85 and 95% were saved, and 184,972 and 9 copies were never settled.

Those runs were made before an independent review, which found two faults of the fix in the simulation. These are the shares that were saved.

| case | before the fix | with it | as mended |
|---|---|---|---|
| Another program takes the core for 1.1 s at a time, from stations with 20 readings a second | 100% | 47% | 100% |
| The same, with 1,500 readings a second | 93% | 34% | 46% |
| All stations pause for 2 s, on a core that is two thirds full (of the next 14 s) | 99.5% | 98.4% | 99.5% |
| The same, four fifths full | 98.9% | 95.9% | 97.0% |
| Seven times a small load, with each shed reading sent again after 50 ms (the worst second after the first six) | 89% | 55% | 89% |

A station that was merely held up was taken to be flooded, however little it was offered. And a quiet station remembered so few shed readings that their copies counted as demand, so [the shedding kept itself going](shedding-kept-itself-going.md).
The floor of what a flooded station is offered, and the limit's part in what a router remembers, are the mends. A higher floor saved 83% in the second case.
But in a run of 32 stations on one core it passed over busy stations that were up to 4.7 s behind after the peak, so it was not kept.

A second review tried two other tests of what a station is offered. Both leave out old readings, since the resends that a stall causes pass for an excess by themselves.
In these simulated cases another program takes the core for 1.1 s at a time. Each cell has the percentage that was saved in 20 s, with two seeds.

| readings a second at each station, and how often the core is taken | before the fix | as mended | live readings a fifth above the usual | live readings above the first limit |
|---|---|---|---|---|
| 800, every 1.3 s | 96, 96 | **49, 60** | 68, 74 | 96, 87 |
| 1,000, every 1.4 s | 86, 87 | 78, 78 | 82, 82 | 86, 86 |
| 1,500, every 1.4 s | 40, 42 | 59, 59 | 64, 63 | 45, 42 |
| 1,500, every 1.5 s | 72, 71 | 67, 68 | 67, 67 | 75, 71 |
| 1,500, every 1.7 s | 83, 83 | 84, 84 | 88, 87 | 87, 89 |

The last form cures most of it, and recovered from three simulated peaks just as fast. But it would not take a station for flooded that only its senders' backlog keeps behind, which is how real overloads lasted.
The simulation cannot say what that costs: its tests of recovery pass even if no station is ever flooded. It was not run on real processes, and so was not kept.

**The full city.** These are all the runs of `bench --profile overload --node-cores 10 --peak-rate 12000000` with the fix, on 32 cores of a shared host. They were made without the two mends above, and with no run of the old code beside them.
The third to fifth columns are of the time from 5 to 30 s after the peak.

| saved at the peak, M/s | unsaved outside the peak, % | saved a second, of 2,000,000 | windows complete, % | windows within 2 s, % | answers checked | wrong |
|---|---|---|---|---|---|---|
| 1.49 | 1.72 | 1,999,364 | 100 | **92.2** | 2,002 | 0 |
| 3.18 | 1.05 | 1,999,823 | 100 | 100 | 3,450 | 0 |
| 2.17 | 1.24 | 1,999,596 | 100 | 100 | 3,457 | 0 |

All three are void, since only 0.1% may be unsaved outside the peak. How many readings ended `unknown` was not recorded.

**A limit that fell too slowly.** When `observed` became a measurement, a few bytes changed, and the simulated overload failed: a frame took 2.04 s. At six times the usual load, that had already happened with 6 seeds of 25, and now did with 24.
After the first flood the limit overshot. On cores that are never idle it then fell by only 7% a round, while the queue grew. Now it falls by 19% while work waits over 300 ms in a surge.
With 150 seeds at four to nine times the load, the slowest frame took 1.25 s in place of 2.82 s, and 0.8% less was saved. A fall of 10% left 2.5 s. Capping the rise kept the limit low after stalls.
At twelve times the load a frame still takes 6 s, as before. This was measured in the simulation only.

**What is left.** The full city recovered in all three runs, but in one some windows were still late. In the smaller cities, with a quarter of the cores idle, the collapse is gone but the 30 s are not surely met: 2% were lost there with no peak at all, and the benchmark's own load grows as it adds subscribers.
A station that another program keeps holding up can save half of what it did before the fix. The fix stays, since the collapse was worse.
And some readings still get no final status. In the first two pairs of smaller cities, 0.36 and 0.07 M expired before their resends were taken, where 2.4 and 3.3 M had. Most become `unknown` in the first seconds of the peak, and no resend is looked up while live readings are shed.

Left to try: to look up the resends that are nearing the horizon even while live readings are shed, and to shed by a quota in each round in place of a share, which would take less in a peak's first seconds.
Also to run the full city with the mends, counting what ends `unknown`, and again with a station flooded only by live readings above its first limit.

**With pairs.** A station that is only held up [no longer sheds its usual load](../starved-hosts.md), and saves 98% in the first case of the last table.
A tenfold peak leaves no reading without a status, since a pair works off its first seconds before the routers give up. In the same simulation, whose peak of 12 s outlasts its horizon of 10,
fourteen times the load still leaves 5,221, and twenty times 85,858. All are of the peak's first two seconds or the one before. To look them up while live readings are shed
[kept a real overload going](resends-never-settled.md), so that is a published limit.

On uplinks of 1 Mbit/s, bursts of resends filled the uplink after the peak, and everything was then shed for a moment. Resends are now shed from a quarter of that wait.
In single runs of `review/aimed.py overload` on a busy machine, the city was not whole within 15 s in two of four before that, and in none of three after. Two of those three still shed a few live readings
up to about 20 s after the peak, which is not traced. In one, too little was shed at the start of the peak for the check of `observed` to have a case.

**Cost.** Memory for those seconds. The resends that an overload leaves are settled more slowly, so more of them may reach the horizon. Two runs just before the first change left 0 and 151,809 `unknown` or `expired`.
A flooded station saves nothing of its own senders' for a round. Resends can make a station that is held up for over a second seem flooded, as the reviews' tables show.
In a flood, a reading that is shed twice counts twice, so `observed` may be lower than the truth, and senders that resend in haste have more shed than need be.

**Test.** `TestALoadThatFittedBeforeAPeakIsSavedInFullSoonAfterIt`, `TestAnOverloadShedsWhatDoesNotFitAndEndsWhenItsCauseDoes`, `TestALoadThatFittedIsSavedInFullSoonAfterAPeakInWhichItsSendersStalled`,
`TestAFloodedStationShedsAllThatItIsOffered`, `TestHastyResendsDoNotMakeQuietStationsShedWhatTheyHaveRoomForInASurge` and `TestANewLeaderTakesItsGroupsLoadForItsUsualDemand` in internal/station. `TestTheReadingsThatAreShedInAFloodAreCountedButNotRemembered` in internal/station/router. In internal/station/admission,
`TestAStationThatLostItsGroupsInAPauseTakesTheirReadingsWhenItLeadsAgain`, `TestTheUsualLoadIsTakenAsSoonAsASurgeAndItsShortageAreOver`, `TestALimitRisesEverFasterWhileNothingWaits`,
`TestTheUsualLoadIsNoSurgeWhenItsSendersHaveCaughtUp`, `TestALimitThatFellWhileSendersWereBehindEndsWithTheShortage`, `TestAStationThatIsFarBehindOnFullCoresTakesNothingUntilItHasCaughtUp`,
`TestAStationThatIsOnlyHeldUpByAnotherProgramIsNotFlooded` and `TestASmallStationThatTakesTheLeadOfABusyGroupInAShortageTakesItsUsualLoad`. `TestAReadingThatAPeakLeftUnknownIsSettledWithinTheResendHorizon` and
`TestALoadThatFitsBetweenAnotherProgramsTurnsOnTheCoreIsSaved` in internal/station.
