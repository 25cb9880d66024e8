# Seats move after all stations are healthy

**Open.** It costs only time. It was called a limit for a time, as the last paragraphs say.

**It was open.** Broken promise.

**How it showed.** In 2 of 2,600 simulated runs, seats moved some 20 s after repeated restarts, and each new member was unhealthy for a second. It was listed as a limit.
An independent check then restarted one or two members three times. In 10 of 12 seeds a station turned unhealthy again after all had been healthy for two seconds.

**Cause.** A station that keeps restarting loses its seats for a while. With none it is healthy, as its substitutes are. When the seats go home, it must copy the frames that it has missed.

**Narrowed.** In one simulated run the last move came 20 s after healing, since a seat had first gone to a stranger although a usual member was back. Those now come first, which saves one move.
`TestAUsualMemberThatIsBackTakesADeadSubstitutesSeatAtOnce` in internal/coordinator/epochs shows that.

**What failed.** The coordinator counted a station as awaited, and so unhealthy, from its return until it had its usual seats, unless it flapped. The test below then passed 100 seeds.
But stations were unhealthy for over 20 s after faults had healed, which several other simulations forbid, so that was taken out.

**Not tried.** To call a new member healthy while it copies, as long as the substitute that it replaces is there with the frames. Health would then no longer mean that three members have them.

**Test.** `TestStationsThatAreHealthyAfterSeveralRestartsStaySo` in internal/lab/sim is expected to fail.

**Why it was called a limit.** Health is that of the present seats. `TestStationsStayHealthyFromAMinuteAfterSeveralRestarts` holds that the moves end.

At 15da432e, seed 6200295 of `TestThePromisesHoldThroughAnyFaults` fails for this. A station is added beside partitions, and one group's seats move three times, 7 s apart. The last new member is still copying 20.25 s after the healing, where 20 are allowed.

**Open again.** An operator who goes by health can stop the next station too soon, and one fix is untried. `TestStationsThatAreHealthyAfterSeveralRestartsStaySo` is back, and is expected to fail.
