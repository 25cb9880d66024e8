# Copies of two members' folders, started beside their cut-off originals, fork the log

Open. Wrong answer.

**How it showed.** In the simulation, two members are cut off together, and copies of their folders are started elsewhere. With the third member they go on with the same log. Answers are `ok`, and lack what the originals have acknowledged.

**Cause.** A copy cannot be told from a folder that was moved, so both are admitted, and two of three are a majority. By reading, one copy and one empty station do the same.

**Fix.** None was built. Refusing the second, as is done for empty folders, is not enough: a station that is not admitted starts from its saved view after 24 s, and needs only its peers.
Left to try: a station whose machine or folder is not the one in its saved view does not start until an operator says that its earlier process has stopped, or the other two members have fenced that.
Until then, make sure that the originals have stopped before starting a second member anywhere else.

**Cost.** None.

**Test.** `TestNoAnswerLacksReadingsWhenCopiesOfTwoCutOffMembersAreStarted` in internal/lab/sim, which is expected to fail.
