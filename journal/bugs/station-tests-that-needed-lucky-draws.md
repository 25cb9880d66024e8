# Two seeded tests of the station passed only by the luck of their draws

Fixed. Faulty test.

**How it showed.** An independent review shifted the random draws. `TestCountsStayExactThroughRandomFaultsAndPlans` then failed for 3 seeds of 400,
and `TestResendsCostAtMostOneMoreAcksMessageForEachForward` in a quarter of its runs.

**Cause.** The first test's sender gave up on a reading that was `unknown` and then `shed`, and the audit demanded its status.
The second allowed each peer four forwards a second. Two are the rounds'. The others carry resends of a second that is closing or closed, and go at the close,
as each comes after that, and at the seal. How many there are depends on when the resends come, and 12 seeds of 800 had five.

**Fix.** The sender resends `shed` too. The second test now demands exactly two forwards with fresh readings to each peer, so that only resends can cause more,
and in each seed at most one for the close and one for each resend that came after it. It keeps the limit of four as an average over its seeds. Its limits on acks are the same. They pass 400 and 800 seeds.

**Cost.** None.

**Test.** Those two, in internal/station.

**Two more.** A change to the coordinator's first commits moved the draws, and two tests failed. At 17eafa39 the first fails with nearly every other seed, and the second with 9 of 300.

- Over links of 20 ms, every frame was to be delivered within 585 ms. One in eighteen takes up to 602 ms: its second had a repeat that was sent after the sweep, and the seal waits for that commit.
  The test now allows one more hop to those seconds alone, and `TestOnlyARepeatAtTheCloseDelaysAFrameOverSlowLinks` holds that for 20 seeds.
- A Forward with resends was allowed one more message of acknowledgements. One with resends of two sealed seconds gets two, since the older is read from disk.
  The test now allows one for each such second, and runs 100 seeds in place of 20.

**An independent check of those two.** One frame that was made 21 ms late failed the new test of delivery. Up to 7 of a run's ten seconds with traffic, and usually 2 to 5, get the extra hop.
One station that doubled its acknowledgements broke the new limit in 64 seeds of 100, and the old one in 70, of which one breaks it without that.
