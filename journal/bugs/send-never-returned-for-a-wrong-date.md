# `Sender.Send` never returned if a reading with a wrong date had once been `unknown`

Fixed. Hang.

**How it showed.** A reading had its time in microseconds, and its first attempt met a broken connection. The sender was still resending it after 80 s, and withheld the statuses of the others.

**Cause.** `early` never replaced `unknown`, and such a reading never expires.

**Fix.** `early` settles a reading that is over a minute ahead, or is still early after a minute of trying.

**Cost.** None.

**Test.** `TestEarlySettlesAReadingWithAWrongDateThatWasUnknown` and `TestEarlyReplacesUnknownOnlyAfterAMinuteIfTheReadingSeemsTimely` in client.
