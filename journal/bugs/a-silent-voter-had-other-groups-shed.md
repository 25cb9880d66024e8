# A station with a stated uplink shed healthy groups' readings while a successor's other voter was off

Fixed. Late answers.

**How it showed.** In an independent review, in a simulated cluster. With a stated uplink of 20 kB/s that had room, 40 of a healthy group's 200 readings were shed in the 20 s after that voter lost power.

**Cause.** A station takes no readings [while messages queue for a log's only other voter](a-full-uplink-beside-a-dead-member.md). They also queue while a connection to it is being dialled, however idle the uplink is.

**Fix.** The queue counts only if that voter has been heard in the last 1.5 s.
An independent review found the same with a voter that is heard, but whose own link is slow: 148 of 200 were shed. So senders are now shed for this reason only if a third of the uplink was used in the last second.

**Cost.** Readings may still be shed in those 1.5 s, or beside a slow voter, if the uplink is that busy. A leader still refuses its own groups' batches while such a voter waits. Beside a flooded uplink, 5 of 120 seeds miss the limit, both with this and without it.

**Test.** `TestAStationWithAnIdleUplinkServesOtherGroupsWhileASuccessorsOtherVoterIsOff` and `...HasASlowLink` in internal/station.
