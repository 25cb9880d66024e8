# A stolen station can stop a neighbour's process by naming a higher run of it

Open. Security.

**How it showed.** In a review, and then in a test: one message from a station that shares a group stops the receiver, which costs its other groups a member. Stations pass runs on, so the same word also reaches a process that only shares a group with the receiver. Stopped processes cost time, and lose nothing that was saved.

**Cause.** Fencing needs a run to be believed on one peer's word, since a member that is new or has lost its disk must learn of a fence from the first message that lets it take part.

**Fix.** Runs now count only from a station that shares a group with the receiver. Waiting for a second peer's word would not help, since the thief can tell the false run to the others, who then repeat it. Waiting for the coordinators' would keep a station from restarting without them. What is left to try is to have each station sign its runs with its certificate's key.

**Cost.** None so far.

**Test.** `TestOneMemberCannotStopAnothersProcess` in internal/station/replica is expected to fail.
