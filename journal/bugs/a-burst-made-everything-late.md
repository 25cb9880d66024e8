# After a burst over a token's rate, every reading was late for long after

Fixed. Lost data.

**How it showed.** A sender of 60,000 readings a second had 250,000 for 3 s, and then none was saved for 24 s. A bridge at one and a half times its rate had none saved at all.

**Cause.** A station slows a token by not reading. The backlog then stood in the sockets and the sender, and was worked off at the rate, so all that left it was late.

**Fix.** While a token is at its rate, a batch or a message with QoS 0 that is mostly too old is shed, at a quarter of its cost. It counts in `observed`, against the oldest open second.

**Cost.** A token can make a station read, and shed, four times its rate. A sender that stays above that has nothing saved, and `observed` says so.

**Test.** `TestABacklogThatATokensRateHasMadeLateIsShedAtAFractionOfItsCost` in internal/station/ingest.
