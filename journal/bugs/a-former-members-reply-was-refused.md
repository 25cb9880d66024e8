# A merger refused the frames that it had asked a former member for

Fixed. Misleading output.

**How it showed.** In the simulation a group's third seat changed hands four times in 11 s. A merger then warned of foreign data from the first station that had left it.

**Cause.** A merger asks only the last three former members, and forgot the others, although a reply could still be on its way.

**Fix.** It reports nothing of a station that the group's row names, or lists as a former member. It [no longer asks](stolen-former-member-is-believed.md) one that has no vote, and fetches again from a member if such a reply still comes.

**Cost.** None.

**Test.** `TestAFormerMemberCannotReplaceTheFramesOfSecondsBeforeItLeft` and `TestAMemberThatLeftBeforeTheMergerStartedIsRefusedButNotReported` in internal/merger.
