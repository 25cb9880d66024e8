# A superseded station that waited for the coordinators went on acting as a leader

Fixed. Hang.

**How it showed.** With [a longer wait](originals-stopped-without-reporting.md), `TestThePromisesHoldThroughAnyFaults` failed in seed 148. A superseded process asked for leases and named itself as the leader for good, and its group, which had lost two members, was never replaced.
A process that waits because it has missed ten replies did the same.

**Cause.** A fenced process stopped running Raft, so it never stepped down, and the rest of the station took it for a leader still. It could commit nothing.

Two traits of the simulation made a hang of that. The old process shares a host with its replacement. Once that is switched off, the process can send but gets nothing, so no coordinator's reply stopped it.
And the simulation's operator replaces only groups that no heartbeat claims to lead. The coordinators ignore such claims of a superseded process, and replaced the group when they were asked to.

**Fix.** When it is fenced, the process steps down in all its groups, and names no leader from then on.

**Cost.** None.

**Test.** `TestASupersededProcessThatWaitsForTheCoordinatorsLeadsNoGroup` in internal/lab/sim.
