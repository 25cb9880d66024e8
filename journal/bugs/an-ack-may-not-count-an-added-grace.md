# An ack's code may not count a grace that is being added

Fixed. Other. No reading is lost, and no answer is wrong.

**Found by** a developer, as what is left of [an earlier bug](a-stale-station-named-too-early-a-grace.md).

**How it showed.** A grace of 5.5 s is added to one of 20.5 s, while a group reaches no coordinator. It gives code 16 for a reading that is 8 s late.
`/v1/graces` already lists the new grace, without a first second, so a sender that counts in that list takes the reading to be due after 5.5 s.
A sender that counts in its own stream's header, as the Go client does, is not misled.

**Cause.** A code is a place in a list that is ordered by length, and neither the station nor its writer can know of the new entry.

**Fix.** The API lists a grace apart, in `adding`, until it has its first second. By then every writer counts it. The city's last grace is never set apart.
So a station counts at least the listed graces below a reading's, and its code can only be too high, which is still an upper bound.

**Rejected.** Setting the last grace apart too: other groups already save readings in it, and no listed grace would bound those.
An ack that states the grace's length needs a new version of the stream, and leaves the present senders as they are.

**Cost.** While a grace is being added, a code may name a later grace than its reading's, or lie beyond the list, where it stands for the last. A program that wants all graces must read both lists.

**Tests.** `TestAnAckNamesNoGraceOfTheCitysThatEndsBeforeItsReadingIsDue` in internal/station, and `TestACodeIsAnUpperBoundWhicheverAddedGracesItsStationKnows` in api.
