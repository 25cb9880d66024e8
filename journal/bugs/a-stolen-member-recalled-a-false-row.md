# One stolen member can make the whole city's history void, or fill its group's row

Partly fixed. Security.

**How it showed.** In an independent review, in the simulation, with no other fault. A stolen member said that the coordinators had lost a change, and sent its group's row with every second so far marked as void. That was saved.
The history of every query is then `incomplete` for good, wherever its area is, and revoking the station does not bring it back. The bins are only [set aside](../../docs/history.md#reading-the-files-yourself).
While a merger was down, the row also took 20,000 false jumps, which is new since [rows keep them all](outages-pushed-out-a-doubted-jump.md). By the code, a row of over 4 MB cannot be written, and the attempt ends the leader's term.
A search for other ways found four. In three, the thief's reports got a false jump into the row or made it void. In the fourth, its snapshot did.

**Cause.** One member's word counted for seconds of any age.

- A station that recalled a row of one of its own groups was believed alone, and a coordinator's signature covered little of the row.
- Once most members reported a lost jump, the seconds were taken from the last one's report, whatever the others had said.
- One member may add a jump that follows the log's record. But a new log has no record, or one that the same member has made up.
- A member believes the jumps in a snapshot, and reports them as its own.

**Fix.** Since 0.7.0, coordinators sign all of a row but its log's progress, with the cluster and the group. One station gives back a row only with that signature.
To sign `Void`, `Vouched` and `Jumps` would not do: false members or a false predecessor make the thief a majority, and a false end of a log lets it report an overrun.
An older signed row is merged as an honest station's is, and takes away no log, jump or void second. A signed row gives back all its jumps, where 0.6.0 took 1,024.

- An unsigned row needs a second station, unless the store's own row is unsigned, or was until ten minutes ago in this term. It may then bring the row to 1,024 jumps, and 64 KB of all else. Without TLS nothing is signed, and all rows count.
- A recalled seal that is over five minutes ahead is left out, as a reported one is.
- A jump is made void only if most members report a lost jump that has all its seconds.
- One member's report adds no jump from before its log began, and by its doubts none to a row that has 16,384.

Two earlier cures were broken by an independent review:

- **Every row keeps only its newest 1,024 jumps.** A stolen member could then push out the true jump that shows old copies, and so could 1,024 outages among honest nodes.
- **A row that disputes seconds from before the coordinators' record needs a second station.** The thief got round it with a new log and one false jump of the old one, which the witnesses' true notes contradicted: all history was void again.
  And an honest member that alone had a lost row no longer gave back its log or its void seconds, so that wrong history would have been served again.

**What is left.** A stolen member that sends a peer a snapshot with a false jump has a majority for it, and can still make any of the city's history void. The test waits for a peer that has lost its disk. By the code, a stolen leader can send one at any time,
and can also mark a true jump as lost. To the coordinators this looks like two members on old copies, which may be of any age.
Left to try: jumps that carry the signatures of two members that applied them.

So can a false row, in the ten minutes in which unsigned ones count. To refuse them at once would lose what an honest member has from before the upgrade.

**Cost.** With TLS each row has one more signature, of 500 bytes. To sign 400 rows takes the leader about 40 ms more, at the start of a term. It checks one only when a row is given back, in 0.35 ms.
If the store lost a change before the upgrade or under a former authority, and only one station has it, that station must return within the ten minutes, and under the same leader.
If a thief and just one other member report a lost jump, the thief can shorten what is made void. Before, that depended on the order of the members.

**Test.** `TestAStolenMemberCannotRecallThatTheCitysHistoryIsVoid` and the others in internal/lab/sim/falserows_test.go, and those in recalled_test.go and jumps_test.go of internal/coordinator.
`TestAStolenMemberCannotPushOutTheJumpThatShowsOldCopies` and `TestOneMemberGivesBackALostLogAndTheOldSecondsThatAreVoid` fail with the two earlier cures.
`TestAStolenMemberCannotLendAJumpOverTheCitysHistory`, `TestAStolenMemberCannotRecallAFalseRowJustAfterAnUpgrade` and, for the cost, `TestOneMemberGivesBackAnUnsignedRowLongAfterAnUpgrade` are expected to fail.
