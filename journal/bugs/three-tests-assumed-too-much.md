# Three tests assumed what the system does not promise

**Found by** CI, on a machine with about eight times as much work as cores. The first two failed on every run.

**An overload's test** demanded that group 0 shed readings in every second. After the spare was sent entries, it shed none in five seconds of nine, and its frames rightly said so.
Shedding was as uneven before, when another group lost as few as 15 of 6,000. The test now demands of all six groups that they tell of shedding if and only if they lack readings, and that some do.

**The test of refusals** compared maps, and took a row with a count of 0 for a refusal. Frames have such rows [after a burst](observed-can-be-far-too-low.md). They are now left out, and every other count must match as before.

**The test of a superseded coordinator** dereferenced that member's etcd server, which is nil once it has left Raft to compare logs. Leaving is allowed. What made it leave in that run was not kept, and a pause of 15 s did not bring it about.
The test now takes a member that has left for stopped, and still demands that it ends as superseded. 20 runs with `-race` on two shared cores passed.

**Test.** `TestAnOverloadShedsWhatDoesNotFitAndEndsWhenItsCauseDoes`, `TestEveryRefusedReadingCountsInTheSecondInWhichItsSenderIsTold` and `TestASupersededMemberNeverVotesAgainAndStops`.
