# A late feed that is shed counts as fully observed

**Open.**

**Found by** an independent test of later graces.

**How it showed.** 84% of a feed that was 3 s late was shed. Its final answers had `observed` 1, and no `refused`.

**Cause.** Delayed readings that are shed are counted nowhere, since their second's first frame is sealed.

**Options.** The exact way puts the counts in the arrivals and the later frames, and has mergers and the archive read observations from those, which they now ignore. Counting them as shed in the second of arrival would mark all of a group's punctual queries whenever a backlog is sent. Counting them in `refused` is what a city without later graces does with the same readings, but widens that field's documented meaning.

**Test.** `TestADelayedReadingThatIsShedIsCounted`.
