# A log was replaced while it kept its lease, because the two sides of a cut counted different grantors

Fixed. Wrong answer.

**How it showed.** During a cut, stations joined, were forgotten, or were started elsewhere under their old names. `replace-group` was then accepted, or with three empty members was not even needed. The old log went on, and one window lacked 43,654 of 354,813 saved readings.

**Cause.** Each side counted names, in its own view. A process spoke for the earlier one with its name, and a group with no grantors left had both a lease and a majority against it.

**Fix.** A grant names its place. A grantor that has joined, moved or been forgotten is taken to grant until every member has that change on disk. A second empty member in a new place is not admitted until the first has voted ([the argument](../two-histories.md#the-grantors-are-a-quorum)).

**Cost.** `replace-group` is refused more often, and then needs `--earlier-stopped`. Lease requests and groups' rows have more fields.

**Test.** `TestThePromisesHoldInRareCases/grantors-*` and `/members-are-started-elsewhere` in internal/lab/sim, each of which catches its own deliberate bug in `TestTheSimulationCatchesMutants`;
`TestASecondEmptyMemberInANewPlaceIsAdmittedOnlyOnceTheFirstHasVoted` in internal/coordinator.
