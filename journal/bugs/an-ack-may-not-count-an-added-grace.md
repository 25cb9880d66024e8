# An ack's code may not count a grace that is being added

**Open.** Other. No reading is lost, and no answer is wrong.

**Found by** a developer, as what is left of [an earlier bug](a-stale-station-named-too-early-a-grace.md).

**How it shows.** A grace of 5.5 s is added to one of 20.5 s, while a group reaches no coordinator. It gives code 16 for a reading that is 8 s late.
`/v1/graces` already lists the new grace, without a first second, so a sender that counts in that list takes the reading to be due after 5.5 s.
A sender that counts in its own stream's header, as the Go client does, is not misled.

**Cause.** A code is a place in a list that is ordered by length, and neither the station nor its writer can know of the new entry.

**Why it is open.** No fix was tried. The API could list such a grace apart until it has its first second, but other groups already save readings in it, and their acks count it.
An ack that states the grace's length would mend it, in a new version of the stream.

**Test.** `TestAnAckNamesNoGraceOfTheCitysThatEndsBeforeItsReadingIsDue` in internal/station is expected to fail.
