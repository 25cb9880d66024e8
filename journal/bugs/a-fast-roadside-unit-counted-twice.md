# A roadside unit with a fast clock made J2735 messages count twice

Fixed before it was released. A wrong answer, caused by [the fix for slow units](a-slow-roadside-unit-counted-twice.md).

**Found by** an independent test of the connectors' fixes.

**How it showed.** Two units heard the same 100 messages, and the window counted 200. One unit was 50 s fast, or it was 18 s fast, as GPS time is, and passed its messages on after 55 s. 0.10.0 counted 100.

**Cause.** A unit's clock was believed even if the ODE had received the message most of a minute before the time that this gave. And the ODE's clock was believed even if the unit's was nearer to the minute before.

**Fix.** The ODE's clock is asked first. It decides if the unit is then under 30 s slow or 55 s fast. So an error of under 30 s gives no wrong minute at any delay.

**Cost.** The prompt messages of a unit that is 30 to 44 s slow are bad. They look just like those of a unit that is 16 to 30 s fast and a minute late, and the test had demanded the first reading of them. A late log of a unit that is over 15 s fast is bad too, which 0.10.0 took.

**Test.** `TestAUnitsWrongClockNeverMovesAMessageToAnotherMinute` in internal/kafka, which now tries every delay up to 130 s.
