# Stations whose clocks were put right in turn kept each other slow while no coordinator led

**Found by** an independent test of [the fix for leaps](clocks-that-leap-stop-the-saving.md), which caused it.

**How it showed.** With the coordinators down, three machines of stations were frozen for 70 s, and their clocks were then set, 8 s apart. With every clock right, nothing was saved until a coordinator was started 50 s later.
Clocks that were set together were followed, as all were before that fix.

**Cause.** The first station took its correction for a false leap, since its peer was still slow. It went on sending the old time, which then spoke against the peer's correction. Only a leader could end that: a merger counted against a leap, but never for one.

**Fix.** A merger whose clock agrees with the station's bears its leap out, once no coordinator has been heard for 10 s, and no merger has spoken against it for 12 s.

**Cost.** With no leader, stations follow a false leap that all the mergers in reach make too, whatever their peers say. Stations that reach no merger [stay slow](stations-stay-slow-with-the-centre.md).

**Test.** `TestStationsThatArePutRightInTurnSaveWhileNoCoordinatorLeads` in internal/lab/sim.
