# One stolen member can make the whole city's history void, or fill its group's row

Partly fixed. Security.

**How it showed.** In an independent review, in the simulation, with no other fault. A stolen member said that the coordinators had lost a change, and sent its group's row with every second so far marked as void. That was saved.
The history of every query is then `incomplete` for good, wherever its area is, and revoking the station does not bring it back. The bins are only [set aside](../../docs/history.md#reading-the-files-yourself).
While a merger was down, the row also took 20,000 false jumps, which is new since [rows keep them all](outages-pushed-out-a-doubted-jump.md). By the code, a row of over 4 MB cannot be written, and the attempt ends the leader's term.

**Cause.** A station that recalls a row of one of its own groups is believed alone. A coordinator's signature covers neither `Void`, `Vouched` nor `Jumps`, and nothing limits their lengths.

**Fix.** A row that is believed on one station's word adds jumps only until the stored row has 1,024, and pushes none out. Two other cures were tried, and an independent review broke both:

- **Every row keeps only its newest 1,024 jumps.** A stolen member could then push out the true jump that shows old copies, and so could 1,024 outages among honest nodes.
- **A row that disputes seconds from before the coordinators' record needs a second station.** The thief got round it with a new log and one false jump of the old one, which the witnesses' true notes contradicted: all history was void again.
  And an honest member that alone had a lost row no longer gave back its log or its void seconds, so that wrong history would have been served again.

**What is left.** A stolen member can still make any of the city's history void, by a false span or a false jump. The row's other lists, and those of its predecessors, have no limit.
A member whose peers are down can add jumps by its reports while a witness is silent, 354 in two minutes. And 32 false jumps that are dated ahead keep later true ones out of the row, so that a silent witness no longer shows old copies once their log is lost.
Left to try: a coordinator's signature of `Void`, `Vouched` and `Jumps`, as a row's destinations have, and a limit on the other lists. The signature would also remove the cost below.

**Cost.** If the store loses jumps of a row that has over 1,024, and only the group's own stations still have that row, those beyond the limit are not taken back. A witness that was silent through all those outages may then fail to show old copies, whose wrong frames and history stay.

**Test.** `TestAStolenMemberCannotFillARowWithJumpsWhileAWitnessIsSilent` in internal/lab/sim. `TestAStolenMemberCannotPushOutTheJumpThatShowsOldCopies` there and `TestOneMemberGivesBackALostLogAndTheOldSecondsThatAreVoid` in internal/coordinator fail with the two other cures.
`TestAStolenMemberCannotRecallThatTheCitysHistoryIsVoid`, `TestAStolenMemberCannotRecallAJumpOverTheCitysHistory`, `TestAStolenMemberCannotKeepOutTheJumpThatShowsOldCopies` and, for the cost, `TestOneMemberGivesBackAllTheLostJumpsOfALongRow` are expected to fail.
