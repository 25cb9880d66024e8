# A backlog on one partition held up a standing queue on another

Fixed. Other.

**Found by** an independent test of the fixes to the commands and clients.

**How it showed.** A supplier put 200,000 late readings on a topic at a time. Now and then some live readings of vehicles that stood missed their first grace. With 0.8.0 none did.

**Cause.** After any jump, [a standing vehicle waited](a-source-forgot-headings.md) for the unread messages, even if it had been seen at the same place a moment before.

**Fix.** It does not wait if it was seen there within 2 s, since it cannot have turned in that time. [Others still wait](standing-vehicles-miss-the-first-grace.md).

**Cost.** None.

**Test.** `TestAVehicleThatIsSeenStandingAllAlongWaitsForNoBacklog`.
