# A filled heading held at any distance ahead

Wrong answer, in development after 0.9.0.

**Found by** an independent test of the connectors.

**How it showed.** Two buses had one id and the same times, and drove towards each other without headings. Of the westbound one's 19 readings, 16 were saved as eastbound.
And a bus that was seen only while it stood kept its heading after it had turned round and come part of the way back.

**Cause.** A queue moves up between its readings, so a position straight ahead kept the heading. For a reading that stood or came out of order, nothing asked whether the vehicle could have got there, or where it had been meanwhile.

**Fix.** Such a reading gets no heading if it is over 80 m from the last fix and out of reach of its speeds. One that has come back by 40 m is a stray, and a second ends the heading.
In [the trial](../headings.md#measured), that left at most 0.1% more of the readings without one.

**Test.** Three vectors in internal/model/track/testdata/headings.json, for Go and Python.
