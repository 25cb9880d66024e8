# `observed` left out the readings that a paused station made late

Partly fixed. Wrong answer.

**How it showed.** With stations paused in an overload, 62% of evenly spread, timely readings were saved where `observed` was 0.85, and 49% where it was 0.70.

**Cause.** What waits in a paused station's sockets comes after the seal, and was counted nowhere.

**Fix.** A leader notices that a member or a router has been silent, or that it was held up itself. It then logs how many readings the last seconds had, and what the closing second lacks of that counts as shed. If it does not know that the silent member had senders, a tenth is allowed for chance. It does the same for any second in which readings were shed. A router that has had readings for a group sends its leader a message in every round for 3 s more, so that senders who merely stop leave `observed` at 1. The leader prompts one that is silent, since it may be well again.

Still open: `observed` stays 1 for the readings of senders that can reach no other station, if theirs has crashed or has been silent for over ten seconds, or if other traffic rises meanwhile. The same holds for JSON that is refused with 503 before it is decoded. To mark every shortfall after a crash would lower `observed` where all senders have moved on and nothing is lost. Left to try: keep the usual number for each router, and expect it until that router returns or others take as much more.

**Cost.** Up to six empty messages after the last reading that a router has for a group. A new kind of log entry, and a field in snapshots, which older programs cannot read. It is an estimate: traffic that falls in such a second counts as lost, and traffic that rises hides a loss.

**Test.** `TestTheReadingsThatWaitAtAPausedStationAreUnobserved` and `TestSendersThatStopLeaveAllObserved` in internal/station. Expected to fail: `TestReadingsThatAStationNeverReadsAreUnobserved`.
