# A stolen former member can forge a frame that has no chain

**A limit,** beyond the fault model. The proof below covers only some frames from before 0.8.0. The tests that were expected to fail are replaced, as the last paragraph says.

**It was open.** A wrong answer, with a stolen station.

**How it showed.** [An independent review](../checks-reviewed.md) restored a test of it, and [the fix](frames-from-before-an-upgrade-have-no-chain.md) covers only frames that some member has.

**Cause.** No recorded digest covers a later grace's frame, or one from before 0.8.0. If the members lack it, a former member is believed until it is banned.

**Mended in part.** A former member could also get ahead of the present ones with a later frame that they did have, at a new or emptied member. That now compares its later frames with every other member's first,
and takes a former member's unasked copies only of the last 10 s. `TestAFormerMembersLaterFrameIsTakenOnlyIfNoMemberHasOne` shows the first of these.

**Why it is open.** To refuse a frame that no member has would lose an honest station's last copies. We tried taking one only if two stations offer it. The test passed, but six others failed,
among them `TestFormerMembersHandOffTheirFrames` and `TestTheLastCopiesAreTakenWhileAMemberStaysSilent`: saved readings stayed on one disk. It was undone.

For frames from before 0.8.0 no rule can do better. In one run the former member made the frame from saved readings, and in the other a thief wrote the same bytes. The other two holders are dead in both, and nothing else recorded a digest. The first must be copied.
That does not hold for later frames.

**Tried for later frames.** With [a patch](../../experiments/remade-later-frames.patch), a member refuses a former member's later frame while it can make that from the arrivals, which are chained, or another former member may still bring those.
That only delays the thief, who keeps the arrivals back: once the other two holders were forgotten, all three members took the forged frame. Until then an honest station's last copy is refused too, since it looks the same. It was not kept.
Not tried: to put each later frame's digest in a following second's. Both of the pair make that frame from the log alone, so the digest would need an entry there.

**Test.** `TestAFormerMemberCannotForgeAFrameWithoutAChainThatNoMemberHas` in internal/station/framestore is expected to fail. Its frame is from before an upgrade. `TestAFormerMemberCannotForgeALaterFrameThatNoMemberHas` in internal/station shows it for a later grace's.

**An independent check of the proof.** It holds only for a frame whose other two holders were already gone at the upgrade, or a station that was stolen before it.
Otherwise the upgrade could have recorded a digest that two holders agreed on. That it does not is our own choice, so that is left to try too.

**How it ended.** A stolen station is beyond the fault model, and as a member it could make up readings that no chain would show. So a chain for later frames would narrow the thief's reach and end nothing. The manual now says that it can falsify every group in which it had a seat within the retention, the status lists those (`former`), and `ban` prints the mask for all of them.
Writing the test of that statement showed that [a ban did not stop it](a-banned-station-was-still-believed.md). `TestAFormerMemberCannotForgeALaterFrameAndIsListedInTheStatus` holds the rest: since late readings count on arrival, only the later frames that 0.9.0 left are without a chain.
