# One stolen station could wedge the coordinators for good, as a witness

Fixed. Security.

**How it showed.** A station reported a promise of generation 2^32 - 7. The coordinators went on from there, the next generation overflowed Raft's term, and no write succeeded again, even after the station was emptied.

**Cause.** The first majority of replies was merged as it came, and one refusal among them refused the request.

**Fix.** A request that most witnesses grant is granted, whatever another says, as in Paxos. A lone refusal counts only after the rest have had half a second. A reply whose generation is over 10,000 above every other that is known is not counted at all. Smaller lies are [another matter](stolen-witness-is-believed.md).

**Cost.** A leader that only one reachable witness knows to be deposed steps down half a second later. It acknowledges nothing meanwhile.

**Test.** `TestOneWitnessCanNeitherVetoARequestNorExhaustTheGenerations` in internal/coordinator.

**Since.** [0.8.0](../three-or-five.md) has no witnesses of the coordinators and no in-sync set, and their tests went with them. `TestAStationsRevisionRaisesNoAlarm` in internal/coordinator shows that a station cannot stop them either.
