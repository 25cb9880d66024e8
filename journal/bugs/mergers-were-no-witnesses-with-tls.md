# With TLS, members never heard what a merger remembered of their log

Fixed. Wrong answer.

**How it showed.** In a reading of the code, and then in a test. [Old copies](old-copies-beside-nodes-that-knew-better.md) that only a merger could have shown up would have gone on, and every restart of two members would have waited 1.5 s.

**Cause.** With TLS each role may send only its own messages, and a witness's reply was taken to be a station's.

**Fix.** A merger may send it too.

**Cost.** None.

**Test.** `TestAMergerMayReplyAsAWitness` in internal/platform/process.
