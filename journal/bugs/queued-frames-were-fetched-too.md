# When a narrow link narrowed further, mergers fetched frames that were only in its queue

Fixed. Late answers.

**How it showed.** `TestALinkTooNarrowForAnyFormKeepsAShortQueueAndAnswersReturnWhenItWidens` failed after a change that only moved its random draws. With 48 other draws it failed 3 times: in the first 5 s, fetches took up to 906 bytes a second beside 2,600 of live frames.

**Cause.** A merger fetched a frame once its group had been silent for 1.5 s, unless the station had said that frames were waiting. That notice takes about 3 s, since it waits in the same queue. Until then each fetch added a second copy to the queue, and how many there were depended on the order of the groups in it.

**Fix.** Across a narrow link, a frame is awaited while others of its second, or older ones, keep coming, for up to 5 s of silence. The same 48 draws now fetch at most 248 bytes a second, a third of what the test allows.

**Cost.** Where frames take a smaller form, one that is lost is fetched no sooner than 400 ms after the last other of its second.

**Test.** `TestAFrameIsNotFetchedAcrossANarrowLinkWhileOthersOfItsSecondAreStillComing` in internal/merger/fetch.
