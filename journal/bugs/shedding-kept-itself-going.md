# On cores that were nearly full, shedding caused resends that kept it going, and half of the readings were lost to it

Fixed. Hang.

**How it showed.** `bench --profile resends --node-cores 12` saved 59% in one run and left 5.9 million copies without a final status, where 0.3.0 saved 99.4%.
A quarter of that city on three cores saved 53%. No answer was wrong.

**Cause.** Traces of every station's rounds showed that nearly all were shedding from the third second on, while their work waited only a few milliseconds.

- Vehicles with fast clocks make a trickle before the rest of the traffic begins. Stations took that for their usual demand, and one timer that was 30 ms late began a limit there.
- The senders offered each shed reading again every 50 ms, and every copy counted as demand. So the demand seemed twice what it was, and still more vehicles were shed.
- What was shed came back as old resends, 6 million a second, which kept the cores full. Full cores and timers 75 ms late kept lowering the limits, which made more resends.

**Fix.** A station begins no limit in its first ten rounds of traffic. A live reading that it sheds several times counts once, as demand and in `observed`.
Full cores alone limit only a rise in demand. Without a surge, the usual load is shed only if work or timers wait 150 ms, and old readings give way as before.
[The witnesses' writes](witnesses-replaced-a-file-for-each-change.md) were made cheaper with it. These are all the runs of the full city since, and no answer was wrong in any.

| nodes' cores | saved, % | copies never settled | p99, s | |
|---|---|---|---|---|
| 12 | 99.76, 99.84 | 0, 0 | 1.9, 1.0 | before a last change, which lets a surge lower a limit as it used to |
| 12 | 99.61, 99.78 | 8, 0 | 3.2, 2.8 | side by side on one machine; in the first, 0.2% of the windows were not complete |
| 32, with the senders | 99.84 | 0 | 0.7 | |

**Cost.** A station remembers a hash of each live reading that it sheds, for up to 262,144 of each second, and [now no more than twice its usual demand or its limit](an-overload-outlasted-its-cause.md). Beyond that, copies count again.
A load that just fills the cores now has later answers in place of shed readings. A flood in a station's first five seconds of traffic is not limited until those are over.
In one pair of runs of `bench --profile overload --node-cores 10 --peak-rate 12000000`, the peak saved 1.3 million a second in place of 1.7, with 26% of its windows on time in both.
Saving was back at 99% after 6 s in place of 22, though the host was busier in the earlier run. Both were void.

**Test.** `TestTrafficThatBeginsWithATrickleIsNoSurge` and `TestFullCoresCostTheUsualLoadOnlyIfWorkWaitsLong` in internal/station/admission, and `TestAReadingThatIsShedAgainAndAgainIsCountedOnce` in internal/station/router.
