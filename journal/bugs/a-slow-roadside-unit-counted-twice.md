# A roadside unit with a slow clock made every J2735 message count twice

Fixed. A wrong answer.

**Found by** an independent test of the clients and connectors.

**How it showed.** Two units heard the same 1,000 messages, and one's clock was 7 s slow. The window counted 2,000.

**Cause.** A message states only the milliseconds into its minute. The source put them from 55 s before the unit's time to 5 s after it, so the slow unit's copy was dated a minute earlier.

**Fix.** A clock gives the minute only if it is within 15 s of the message's own time: the unit's or the ODE's ([which comes first](a-fast-roadside-unit-counted-twice.md)). If neither is, the message is counted as bad. Taking the nearest minute would have guessed wrongly from an error of 30 s on.

**What no source can tell.** A unit that is off by 30 s or more can look like one that is off by less and delivers a minute earlier or later.

**Test.** `TestAUnitsWrongClockNeverMovesAMessageToAnotherMinute` in internal/kafka.
