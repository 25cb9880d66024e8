# Seats move after all stations are healthy

**Open** for a station whose seats return only after minutes. Broken promise.

**How it showed.** In 2 of 2,600 simulated runs, seats moved some 20 s after repeated restarts, and each new member was unhealthy for a second. It was listed as a limit.
An independent check then restarted one or two members three times. In 10 of 12 seeds a station turned unhealthy again after all had been healthy for two seconds.

**Cause.** A station that keeps restarting loses its seats for a while. With none it is healthy, as its substitutes are. When the seats go home, it must copy the frames that it has missed.

**Fix.** A station that is soon to get its usual seats back is awaited, and so unhealthy, until it has them.

**Cost.** After repeated restarts, or an absence of over `--replace-after`, it is healthy some 5 to 30 s later.

**What is left.** It is not awaited while it flaps, is benched for over 32 s, or other groups' copies hold the moves up. It would then be unhealthy for minutes, though no group needs it.
Not tried: to call a new member healthy while it copies, as long as the substitute that it replaces is there with the frames.

**Test.** `TestStationsThatAreHealthyAfterSeveralRestartsStaySo` in internal/lab/sim. `TestNoSeatMovesAfterAStationThatHasFlappedIsNoLongerAwaited` in internal/coordinator/epochs is expected to fail.
