# A station reads and checks whole frames to give one street

Open. Late answers.

**Found by** the benchmark's `nation`, and by an independent run of it for twelve minutes on six machines.

**How it shows.** From the fourth minute, with no fault, the slowest answers of each minute took 2.5 to 5 s, and 73 of 1,438 new queries never got a number. Fetched frames were more bytes between zones than all the live traffic.
That the slow answers were the new queries' is inferred.

**Cause.** A stored frame has one checksum, so `readJob.run` in internal/station/framestore reads all of it for any cell. Each new query fetches its whole window, and no read serves two fetches. So the cost grows with the window and the group's traffic, however small the street.

**What a fix needs.** Parts of a frame that can be read and checked alone, which is a new format, or one read for all who wait. Neither was tried.

**Test.** `TestAFetchOfOneCellReadsLittleOfTheOthers` in internal/station/framestore is expected to fail: ten fetches read 29 MB to send 0.4. It counts the bytes that are read, and not those between zones.
