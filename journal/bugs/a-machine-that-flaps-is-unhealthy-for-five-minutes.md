# One of three machines that is rebooted twice is unhealthy for five minutes

Fixed. No reading was lost, and no answer was late or wrong.

**How it showed.** An independent test rebooted a machine twice, for 36 s each time. Its stations were still unhealthy two minutes later. Under 0.8.0 they were healthy at once, while every group had two members on one machine.

**Cause.** A station that was twice away for 30 s gets no seat for five minutes, and [is unhealthy](a-machine-was-healthy-before-its-seats-returned.md) while groups need its machine.

**Fix.** [A stand-in shares a machine with a member](on-two-machines-one-lost-disk-loses-readings.md) only while no station of a third machine is heard. So those of one of three machines get their seats back as soon as they have been heard for a few seconds.

**Cost.** Such a machine is not damped: each return is a hand-over, and each long absence has frames copied to stand-ins.

**Rejected.** To call it healthy without its seats would lose readings when the next machine is reinstalled.

**Test.** `TestAMachineThatWasAwayTwiceIsNotAwaitedForLong` in internal/coordinator/epochs.
