# A feed that is always late begins as an empty road

**Open.** No count is wrong, and it ends no jam.

**Found by** an independent review of the documented limits.

**How it shows.** The first seconds of a feed that is 4 s late are `empty` with none `refused`, and stay so in history.

**Cause.** A refusal counts in the second in which the reading arrives, since its own second is sealed by then.

**Options.** A live answer cannot know of a reading that has yet to come. History could be amended, which was not tried.

**Test.** `TestTheFirstSecondOfALateFeedIsNoEmptyRoad`.
