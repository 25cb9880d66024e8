# The planner

When three stations go to 250,000 readings a second within 5 s, what should move, where to, and when?

## What a loan can and cannot buy

A station that lends a reading still hears it, and must forward it: about 16 bytes, where owning it costs about 45. On real
processes a station that owned 54,000 readings a second sent 2.6 MB/s, and one that heard 250,000 and owned none sent
4.1 MB/s. So loans help a station whose uplink is between a third of the need and all of it. Below that only its neighbours can, by hearing for it ([overload.md](overload.md)).

The planner uses those prices only to predict the effect of a move. What a station *uses* is measured, so a wrong price is
corrected by the next reports. The tests' model of a station has different prices on purpose, with noise and delays.

Load leaves above 80% of a limit, down to 60%, and comes back up to 45% after ten calm seconds. That wait doubles each time it proves too short.

## Results

    gridline bench --profile stadium --stations 48 --queries 600 --seconds 30 --seed 7 \
        --plan MODE --node-flags station='--uplink-mbit 64'

One run each, on a 32-core machine that was busy with other work (load averages of 15 to 70). No checked answer was wrong in any, and all windows were complete.

| plan | unsaved | p50, ms | p99, ms | distant p99, ms |
|---|---|---|---|---|
| off | 37% | 611 | 1,420 | 1,110 |
| fractions, first version | 0.009% | 646 | 964 | 855 |
| fractions, spread more thinly | 0.21% | 647 | 1,820 | 757 |
| **fractions**, acting on the first steep report | 0 | 636 | 914 | 667 |
| **full**: the same, with allowances | 0 | 608 | 868 | 676 |

Fractions turn a failing run into a passing one. Allowances gained 30 to 50 ms here, which single runs cannot tell from noise.
Thinning saves at most the 12 bytes of delivery out of the 45, and costs CPU ([thinning.md](thinning.md)). So it is allowed only where a
limited uplink would take over 100 ms to deliver a sealed second, never for lack of CPU, and never under a query that wants exact answers.
[runs-of-the-plan.md](runs-of-the-plan.md) has later runs, with limited CPUs too.

## Wrong guesses

**"Fill each taker up to the target."** The first version put some 90,000 readings a second on each of a few takers. That was within
their capacity, but a taker's own frames then wait behind the borrowed ones, and distant queries paid for the surge.
Takers are now filled to 25% first, and further only if that is not enough.

**"Believe a trend after two reports."** That avoids lending for a mere step in load. But a hand-over takes one to two seconds, and takes longer once the uplink
is full, because its own messages queue there. In the run that lost 0.21%, a hot station was at its limit before its first loans took effect. Now one steep
report is enough once a station is at a quarter of a limit, and the uplink is judged by what was offered and not only by
what has been sent. The cost is a needless loan, for ten seconds, after some steps.

**"A cell's rate is the sum of its owners' reports."** Not during a hand-over: they report at different times, and one that the plan has
dropped still reports the load. In a model with no room anywhere, loans went from taker to taker for 16 s. A cell that is moving now keeps its earlier rate,
scaled by what its station hears, and former owners are counted until the reports catch up. The same case settles in 3 s.

**"If nobody has room, leave things as they are."** Loans made early in a ramp grow with it, and in the model eight stations of nine ended above
the high mark. A taker that cannot pass a loan on now sends it home, so an overload stays where it began.

## Cost

A report costs a few sums. A re-plan visits the stations that are near a limit, the cells that already have a plan, and each group once for each search for takers.
Queries are filed once in tiles of their own size, and are looked at only for a cell that is about to be thinned.

`go test ./internal/coordinator/plan -run xx -bench Replan -benchtime 20x`, in which 3 stations in every 400 are found overloaded at once and need both controls:

| cells | queries | all the re-plans for the surge | one second's reports | goal for one re-plan |
|---|---|---|---|---|
| 20,164 | 5,000 | 0.6 ms | 0.04 ms | 10 ms |
| 200,704 | 100,000 | 26 ms | 0.9 ms | 50 ms |
