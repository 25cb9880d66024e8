# A token with default limits could take 600 MB of a station with invalid readings

Fixed. Security.

**How it showed.** 120 MQTT connections each published a list of 130,000 zeros. The station grew from 24 MB to about 570 MB, and stayed so after the client had gone.

**Cause.** The station slept off the token's charge for invalid readings while it held their decoded list, and before it had reserved that memory.

**Fix.** It charges without sleeping, and drops a list that does not fit. A connection waits for its token's rate before it reads a packet. Tokens take turns to decode large bodies, and none may hold more of the station's 128 MiB than it leaves free.

**Cost.** A token with limits decodes one large body at a time.

**Test.** `TestATokensLargeBodiesAreDecodedOneAtATime` and `TestInvalidReadingsAreNotKeptWhileTheirTokenPaysForThem` in internal/station/ingest.
