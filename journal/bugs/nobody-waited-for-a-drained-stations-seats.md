# A machine with a drained station was healthy while groups still had two members on another

Fixed. Lost data.

**How it showed.** An independent test of [the earlier fix](a-machine-was-healthy-before-its-seats-returned.md) drained a station, rebooted its machine, and reinstalled the next of the three once every node had said 200. Two seconds of saved readings were lost, in both runs.

**Cause.** A group waited only for its usual members. Where that member was drained, forgotten or dead, it waited for nobody, though its seat was still on its way back to the machine.

**Fix.** Such a group waits for one working station of a machine that has none of its members. That also covers a third machine that is new.

**Cost.** One station, which may never get the seat, is unhealthy until the move has ended.

**Test.** `TestAMachineThatReturnsIsAwaitedForTheSeatsOfItsDrainedStationsToo` in internal/coordinator/epochs.
