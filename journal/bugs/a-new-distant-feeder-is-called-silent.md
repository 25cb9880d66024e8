# A distant station that begins to feed a group is called silent

Open. A false `silent_stations`, with no fault. Counts and values are right.

**Found by** the simulation of partial views, with a first grace of 5 s. It has not been tried on real processes.

**How it showed.** A station that had just joined sent readings to a distant group, about every 750 ms. Answers called it silent for some seconds.

**Cause.** The writer's partial view lacked that station, so its ping could not be sent. The reply is due after 500 ms, and the look-up of the address can take longer.

**Considered.** A feeder that only an earlier writer has heard gets 3 s to be looked up. The same patience here would leave a station that really dies unmarked for that long, which is worse.
A fix must get the address sooner, for example with the first batch.

**Test.** `TestADistantFeederThatIsHeardIsNotSilentWhileItIsLookedUp` in internal/station/observed.
