# After a burst over a token's rate, every reading was late for long after

Fixed. Lost data.

**How it showed.** A sender of 60,000 readings a second had 250,000 for 3 s, and then none was saved for 24 s. A bridge at one and a half times its rate had none saved at all.

**Cause.** A station slows a token by not reading. The backlog then stood in the sockets and the sender, and was worked off at the rate, so all that left it was late.

**Fix.** While a token is at its rate, a batch or a message with QoS 0 that is mostly too old is shed. It counts in `observed`, against the oldest open second.
It costs the token nothing, within an allowance of 32 MiB a second that a station's tokens share, and a quarter of its bytes beyond that. With the discount alone, a sender at over four times its rate had nothing saved.

The live readings are behind the old ones in the stream, so some limit remains: it is now what a station will read at all, over a million readings a second, whatever the token's rate. Those that are not saved are told `shed`.
To hang up instead would leave readings unread, and so missing from `observed`.

**Cost.** A token can make a station read, and shed, four times its rate, and all tokens together 32 MiB a second more. A stream that used all of that, 1.5 million readings a second, took 8% of a core.

**Test.** `TestABacklogThatATokensRateHasMadeLateIsShedAtAFractionOfItsCost`, `TestASenderFarAboveItsRateHasSomeReadingsSaved` and `TestAllTokensTogetherShedOnlySoMuchOfTheirBacklogsAtNoCharge` in internal/station/ingest.
