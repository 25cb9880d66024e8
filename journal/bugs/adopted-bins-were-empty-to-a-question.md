# Questions called time empty for which history had adopted readings

**Found by** an independent test of the operator's tools. A wrong answer.

**It showed** after senders had moved to another cluster and back, with a restore each way and no archive. History had the other cluster's 20 s of readings. One-off questions about them were `empty`, with `observed` 1.

**The cause.** This cluster's stations had watched those seconds, and got nothing. Only the archive recorded that another cluster had the traffic, and only if both kept one.

**The fix.** A restore that takes such bins without their readings records their times in the view. Questions about those are `incomplete`, from the stations and from the archive.

**It costs** that for all areas, and for whole bins, since a bin does not say where or when its readings were. Beyond a hundred stretches the oldest are joined. A question with `partial` is answered as before, and so is a restore by 0.8.0 until it is repeated.

**Test:** `TestAWindowIsIncompleteWhereOnlyAdoptedBinsHaveItsReadings` in internal/gateway/httpapi.
