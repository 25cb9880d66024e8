# One stolen member can make the whole city's history void, or fill its group's row

Fixed. Security.

**How it showed.** In an independent review, in the simulation, with no other fault. A stolen member said that the coordinators had lost a change, and sent its group's row with every second so far marked as void. That was saved.
The history of every query is then `incomplete` for good, wherever its area is, and revoking the station does not bring it back. The bins are only [set aside](../../docs/reference/formats.md#files-of-history).
While a merger was down, the row also took 20,000 false jumps, which is new since [rows keep them all](outages-pushed-out-a-doubted-jump.md). By the code, a row of over 4 MB cannot be written, and the attempt ends the leader's term.
A search for other ways found five. The thief's reports stretched a lost jump, got a false one into the row in two ways, and gave a stopped log an end long ago. And its snapshot gave a peer a false jump.

**Cause.** One member's word counted for seconds of any age.

- A station that recalled a row of one of its own groups was believed alone, and a coordinator's signature covered little of the row.
- Once most members reported a lost jump, the seconds were taken from the last one's report, whatever the others had said.
- One member may add a jump that follows the log's record. But a new log has no record, or one that the same member has made up.
- One member could say that it had been told its log's end in a lost commit. The others would then truly report that the log had used the seconds since.
- A member believes the jumps in a snapshot, and reports them as its own.

**Fix.** Since 0.7.0, coordinators sign all of a row but its log's progress, with the cluster and the group. One station gives back a row only with that signature.
To sign `Void`, `Vouched` and `Jumps` would not do: false members or a false predecessor make the thief a majority, and a false end of a log lets it report an overrun.
An older signed row is merged as an honest station's is, and takes away no log, jump or void second. A signed row gives back all its jumps, where 0.6.0 took 1,024.

- An unsigned row needs a second station, unless the store's own row is unsigned. It may then bring the row to 1,024 jumps, and 64 KB of all else. Without TLS nothing is signed, and all rows count.
- After an upgrade or a change of authority, the store's row stays unsigned until one leader has heard all the log's voters, since each may have an unsigned row to give back.
  At first they had ten minutes for that, under one leader. An independent review ended that: a member that had been away for longer no longer gave back void seconds, and a thief had ten minutes in every group.
- A recalled seal that is over five minutes ahead is left out, as a reported one is.
- A jump is made void only if most members report a lost jump that has all its seconds.
- One member's report adds no jump from before its log began, and by its doubts none to a row that has 16,384.
- A successor waits while one member alone reports an end among the log's recorded seconds, or over five minutes after the one that it would be given. It also does so on an operator's word, which an independent review found to be a way round.

Two earlier cures were broken by an independent review:

- **Every row keeps only its newest 1,024 jumps.** A stolen member could then push out the true jump that shows old copies, and so could 1,024 outages among honest nodes.
- **A row that disputes seconds from before the coordinators' record needs a second station.** The thief got round it with a new log and one false jump of the old one, which the witnesses' true notes contradicted: all history was void again.
  And an honest member that alone had a lost row no longer gave back its log or its void seconds, so that wrong history would have been served again.

**What is left.** A stolen member that sends a peer a snapshot with a false jump has a majority for it, and can still make any of the city's history void. A stolen leader needs no other fault for that,
and can also mark a true jump as lost. To the coordinators this looks like two members on old copies, which may be of any age.
A cure was tried, in which a member leaves out the jumps of a snapshot that it is sent. That stopped the thief. But once two members had lost their disks in turn, a witness no longer showed true old copies, and their wrong history stayed, in 40 of 40 seeds.
Another cure was tried, in which a jump that ends before the coordinators' record counts only if the row already has it. That stopped the test's thief, but not one whose jump ends in the present.
And true copies that had restarted twice were no longer shown (`TestSilentMergersShowRecentCopiesThatRestartTwice`), each in 4 of 4 seeds. To limit a jump's length would not do either while old ones count, since a thief can send many short ones.

Jumps that carry the signatures of two members that applied them cannot help, and were not built. Nor can a mark on those that came in a snapshot.
The thief is one of the two, and as the leader it needs to send no jump: an honest peer makes one as it applies a true seal, and marks it as lost by an ordinary entry. Each of these made old seconds void in 20 of 20 seeds:

- It keeps its entries from a peer for a minute, and sends a snapshot whose newest seal is old. The next seal jumps over all history.
- It sends a peer that has lost its disk empty entries in place of a snapshot, so signed snapshots would not do either. The next seal jumps over the whole log.
- It marks the jump of a true outage as lost, which both peers had applied.

Without the false snapshot or the empty entries, the first two made nothing void.

The last cure that was tried asks the witnesses in advance. Once all had been heard, the row noted that no jump can make a second void that is older than the record by the retention and 30 s.
With a retention of 30 s that stopped those three thieves, in 10 of 10 seeds each. But a merger that is cut off and forgotten is no witness, and may still return with the only note of true old copies.
Their seconds then stayed wrong, in 27 of 30 seeds. `TestAStolenMemberCannotKeepOutTheJumpThatShowsOldCopies` failed in one seed too, which was not traced.
The limit would have to wait for every witness that was ever forgotten, and then none would be left in a city that has lost one for good. Left to try: such a limit that an operator moves.

So can a false row, while the group's are unsigned: until the row is next recorded after an upgrade, which takes about ten seconds, and by the code up to a minute in a city of 400, or until a member that is away returns or is replaced. A member that is stolen by then can keep them so for as long as it is a member, by never sending the rows that it claims to have. In a cluster that began with 0.7.0 and has kept its authority, no row is ever unsigned.
To refuse them at once would lose what an honest member has from before the upgrade.

**Cost.** With TLS each row has one more signature, of 500 bytes. To sign 400 rows takes the leader about 40 ms more, at the start of a term. It checks one, in 0.35 ms, when a row is given back, or is written before all its voters have been heard.
If the store lost a change before the upgrade or under a former authority, and only one station has it, it stays lost if the row has been signed meanwhile. That station has then been replaced, or has reported with another folder, or was down while both authorities were trusted.
Its row looks like a thief's. To believe it is to believe every thief for good, which takes no other fault.
A thief that reports a false end holds up its group's successor until it stops, or is stopped. So does an honest member that alone has a true end, if the log has since been recorded beyond it and no node gives back the row. The status names that member, as does the refusal of `replace-group`.
If another member is down as well, the log must then be given up. At first the status went on advising `--earlier-stopped`, which was refused, and neither said which station to stop.
If a thief and just one other member report a lost jump, the thief can shorten what is made void. Before, that depended on the order of the members.

**Test.** `TestAStolenMemberCannotRecallThatTheCitysHistoryIsVoid` and the others in internal/lab/sim/falserows_test.go, and those in recalled_test.go and jumps_test.go of internal/coordinator, with `TestAStolenMemberCannotEndALogLongAgoOrFarAhead` and `TestAnOperatorsWordDoesNotLetAStolenMemberEndALogLongAgo`.
`TestAStolenMemberCannotPushOutTheJumpThatShowsOldCopies` and `TestOneMemberGivesBackALostLogAndTheOldSecondsThatAreVoid` fail with the two earlier cures, and `TestSilentMergersShowOldCopiesToMembersThatHaveTheJumpFromASnapshot` with the third.
`TestMergersThatWereForgottenBeyondACutStillShowOldCopies` fails with the last. The three other tests in internal/lab/sim/falsejumps_test.go,
`TestAStolenMemberCannotLendAJumpOverTheCitysHistory`, `TestAStolenMemberCannotRecallAFalseRowWhileAPeerHasBeenAwaySinceAnUpgrade` and, for the cost, `TestOneMemberGivesBackAnUnsignedRowLongAfterAnUpgrade` were expected to fail.

**Since.** In [0.8.0](../three-or-five.md) no station gives a row back to the coordinators, and the tests of that are gone. So a false row can do nothing. A false snapshot or false entries still can.

**Closed** by [pairs](../../docs/replication.md). No station's word changes a recorded second. `TestAStolenMemberCannotSpoilRecordedSeconds` shows that. [What became of the earlier tests](../ported-tests.md).
