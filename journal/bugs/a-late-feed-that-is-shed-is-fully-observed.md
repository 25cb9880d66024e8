# A late feed that was shed counted as fully observed

**Found by** an independent test of later graces.

**How it showed.** 84% of a feed that was 3 s late was shed. Its final answers had `observed` 1, and no `refused`.

**Cause.** Delayed readings that were shed were counted nowhere, since their second's first frame was sealed.

**Fix.** Routers count them by their own second, and the writer logs the counts with the arrivals. The later frame of that second states the share, and windows, history and the archive add it up. With 85% shed, the same test now gets 0.147 and 0.152.

Shedding also slows a backlog down, whose sender offers the same readings again, at any station. So a count names four of its readings by a fingerprint, and is void if those were saved by the end of the grace.

**What was promised.** `refused` "counts each reading that was called `late`, `early` or `expired`", and still counts no other. `observed` is at most "the share that was not shed", which now holds for delayed readings too. No wording became weaker.

| option | why not |
|---|---|
| Count them in `refused` ([the patch](../../experiments/jam-figures)) | It changes that field's meaning, marks the second of arrival, and leaves `observed` at 1 until half are shed. |
| Count them as shed in the second of arrival | Every backlog would mark the live answers, and the readings' own windows would stay unmarked. |
| Plain counts in the later frame | A backlog that is wholly saved would leave its history unobserved. |
| The router takes a count back when it sees the reading again | The Go client resends through another station. |
| Name every reading | Shedding would cost a quarter of the bytes of saving, for each try. |

**Cost.** About 25 bytes to the writer for each lot of 64 readings or more, and a new kind of entry in the log. Addition rows of history can have an `observed` under 1.
It is too low if a reading is shed in one grace and saved in the next, or shed many times and never saved. If a sender resends all but a share p of a lot, that is missed with a chance of (1 − p)⁴, and otherwise the whole lot counts.

**Test.** `TestALaterFrameSaysWhatWasShedAndNotSavedAfterAll`, `TestADelayedReadingThatIsShedIsCounted`. The mergers' tests check such frames in every answer and in history.
