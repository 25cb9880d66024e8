# A steady trickle of old resends had the logs searched without end, and some resends never got a final status

Partly fixed. Hang.

**How it showed.** An independent review sent the full city's traffic with repeats, one in a thousand of them 5 to 25 s late, while nodes failed in turn.
Millions of readings were never settled, and as few as 42% were saved. In a small city, old resends were shed until they expired. `bench --profile resends` is now such a load.
On a quiet machine it shows the fault more mildly: three runs of 0.3.0 left 675 to 1,004 copies unsettled. These are three runs of each, on two machines of 32 cores:

| | saved, % | copies never settled | stations' cores | stations' memory, GB |
|---|---|---|---|---|
| before | 99.84, 99.79, 99.83 | 1,525; 6,235; 1,484 | 11.4, 12.8, 11.7 | 6.8, 7.0, 6.8 |
| after | 99.84, 99.84, 99.84 | 0, 0, 0 | 7.6, 6.2, 6.8 | 11.1, 11.1, 11.1 |

Nearly all the unsaved readings are those of vehicles with slow clocks.

**Cause.** A search decoded up to ten seconds of a log, answered the few readings that waited, and kept nothing. So every leader decoded its log again several times a second.
That filled the cores, which slowed or stopped the searches and had all old readings shed. Their senders then asked again.

**Fix.** A search brings its seconds back into memory, and a second stays there until it is 10 s older than any that was lately asked about. So a trickle has the log searched only at its start.
Searches are paced but never stopped, and a station sheds old readings only if it is offered over 1,000 a second, or is shedding live ones.

Where cores were short, the same load showed [another bug](shedding-kept-itself-going.md). Since its fix, one of four runs on 12 cores has left 8 copies unsettled after the senders' 45 s, beside a second such run.
Those were not traced, and no test shows them.

**Cost.** Memory, while old resends keep coming: about 35 bytes for each reading of the seconds that they span, for up to 2 million readings in each group.

**Test.** `TestASteadyTrickleOfOldResendsIsAnsweredFromMemory`, `TestASecondThatIsAskedAboutStaysInMemoryThroughASendersLongestPause` and `TestAFewOldResendsAreSettledOnAMachineThatStaysBusy` in internal/station.
