# Once half of the city file's stations are retired, the loss of one coordinator stops all writes

Open. Hang.

**How it showed.** Two of a city's three stations were succeeded by spares, drained and forgotten. All nodes were healthy. When a coordinator died, no write succeeded until `resume-coordinators`.

**Cause.** The witnesses are the stations of the city file, for good. Leaving a coordinator out takes more than half of them, and a forgotten one never replies.

**Fix.** None was built. Not counting forgotten stations is unsafe: a majority of the rest need not include one that has the last record, and coordinators with an old disk would count other witnesses. Either could lose an acknowledged write.
Refusing the drain would only forbid retiring a city's first stations. Left to try is a real change of witnesses, in which a majority of the old and of the new both record it before it counts.
Until then, keep more than half of those stations running. A drained one is enough, on any machine.

**Cost.** None.

**Test.** `TestTwoCoordinatorsGoOnAfterMostOfTheFirstStationsAreRetired` in cmd/gridline, which is expected to fail.
