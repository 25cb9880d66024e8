# After a burst over a token's rate, every reading was late for long after

Partly fixed. Lost data.

**How it showed.** A sender of 60,000 readings a second had 250,000 for 3 s, and then none was saved for 24 s. A bridge at one and a half times its rate had none saved at all.

**Cause.** A station slows a token by not reading. The backlog then stood in the sockets and the sender, and was worked off at the rate, so all that left it was late.

**Fix.** While a token is at its rate, a batch or a message with QoS 0 that is mostly too old is shed, at a quarter of its cost. It counts in `observed`, against the oldest open second.

Still open: a sender that stays at over four times its rate has nothing saved, where it should get its rate's worth. A deeper discount only moves that edge, and lets a token take more of a station. Left to try: hang up on a stream whose batches have been too old for some seconds, so that its sender starts again with live readings.

**Cost.** A token can make a station read, and shed, four times its rate.

**Test.** `TestABacklogThatATokensRateHasMadeLateIsShedAtAFractionOfItsCost` in internal/station/ingest. Expected to fail: `TestASenderFarAboveItsRateHasSomeReadingsSaved`.
