# A distant station that begins to feed a group is called silent

Fixed. A false `silent_stations`, with no fault. Counts and values are right.

**Found by** the simulation of partial views, with a first grace of 5 s. It has not been tried on real processes.

**How it showed.** A station that had just joined sent readings to a distant group, about every 750 ms. Answers called it silent for some seconds.

**Cause.** The writer's partial view lacked that station, so its ping could not be sent. The reply was due after 500 ms all the same. The look-up began only a round later, and the ping was repeated only after 900 ms, so no address could come in time.

**Fix.** The look-up begins in the round whose ping fails, and the ping goes as soon as the address has come. Until then the station is silent only once it has been unheard for a second, as the manual says.

**Rejected.** A feeder that only an earlier writer has heard gets 3 s to be looked up. The same patience here would leave a station that really dies unmarked for that long.

**Cost.** A station that dies before its address is known is marked up to 500 ms later.

**Test.** `TestADistantFeederThatIsHeardIsNotSilentWhileItIsLookedUp` and `TestADistantFeederIsPingedOnceItsAddressComesAndIsSilentIfItDoesNotReply` in internal/station/observed.
