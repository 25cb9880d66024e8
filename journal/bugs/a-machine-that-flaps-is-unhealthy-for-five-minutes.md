# One of three machines that is rebooted twice is unhealthy for five minutes

Fixed. No reading was lost, and no answer was late or wrong.

**How it showed.** An independent test rebooted a machine twice, for 36 s each time. Its stations were still unhealthy two minutes later. Under 0.8.0 they were healthy at once, while every group had two members on one machine.

**Cause.** A station that was twice away for 30 s gets no seat for five minutes, and [is unhealthy](a-machine-was-healthy-before-its-seats-returned.md) while groups need its machine.

**Fix.** [No stand-in shares a machine with a member](a-stand-in-shared-a-machine.md) any more, so the stations of one of three machines keep their seats while it is away. They join again as soon as they are heard.

**Cost.** Such a machine is not damped, as in a city of three stations: each return is a hand-over. No frames are copied to others for it.

**Rejected.** To call it healthy without its seats would lose readings when the next machine is reinstalled.

**Test.** `TestAMachineThatWasAwayTwiceIsNotAwaitedForLong` in internal/coordinator/epochs.
