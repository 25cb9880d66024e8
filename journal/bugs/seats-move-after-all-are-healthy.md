# Seats move after all stations are healthy

**Open.** Broken promise.

**How it showed.** In 2 of 2,600 simulated runs, seats moved some 20 s after repeated restarts, and each new member was unhealthy for a second. It was listed as a limit.
An independent check then restarted one or two members three times. In 10 of 12 seeds a station turned unhealthy again after all had been healthy for two seconds.

**Cause.** A station that keeps restarting loses its seats for a while. With none it is healthy, as its substitutes are. When the seats go home, it must copy the frames that it has missed.

**Fix.** None was tried. The coordinator could count it as awaited, as it does for [a machine that returns](a-machine-was-healthy-before-its-seats-returned.md), but that has [a cost](a-machine-that-flaps-is-unhealthy-for-five-minutes.md).

**Test.** `TestStationsThatAreHealthyAfterSeveralRestartsStaySo` in internal/lab/sim is expected to fail.
