# One of three machines that is rebooted twice is unhealthy for five minutes

**Open.** No reading is lost, and no answer is late or wrong.

**How it showed.** An independent test rebooted a machine twice, for 36 s each time. Its stations were still unhealthy two minutes later. Under 0.8.0 they were healthy at once, while every group had two members on one machine.

**Cause.** A station that was twice away for 30 s gets no seat for five minutes, and [is unhealthy](a-machine-was-healthy-before-its-seats-returned.md) while groups need its machine.

**What was rejected.** To call it healthy would lose readings when the next machine is reinstalled. To give it its seats would end the damping wherever there are three machines. No other fix was tried.

**Test.** `TestAMachineThatWasAwayTwiceIsNotAwaitedForLong` in internal/coordinator/epochs is expected to fail.
