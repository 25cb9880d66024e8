# One stolen member can make the whole city's history void, or fill its group's row

Open. Security.

**How it showed.** In an independent review, in the simulation, with no other fault. A stolen member said that the coordinators had lost a change, and sent its group's row with every second so far marked as void. That was saved.
The history of every query is then `incomplete` for good, wherever its area is, and revoking the station does not bring it back. The bins are only [set aside](../../docs/history.md#reading-the-files-yourself).
While a merger was down, the row also took 20,000 false jumps, which is new since [rows keep them all](outages-pushed-out-a-doubted-jump.md). By the code, a row of over 4 MB cannot be written, and the attempt ends the leader's term.

**Cause.** A station that recalls a row of one of its own groups is believed alone. A coordinator's signature covers neither `Void`, `Vouched` nor `Jumps`, and nothing limits their lengths.

**Fix.** None yet. Left to try: a limit on each list, and a coordinator's signature of the disputed seconds, as a row's destinations have.

**Cost.** None.

**Test.** `TestAStolenMemberCannotRecallThatTheCitysHistoryIsVoid` and `TestAStolenMemberCannotFillARowWithJumpsWhileAWitnessIsSilent` in internal/lab/sim are expected to fail.
