# Adding late_s to a city file stopped the coordinators

**Found by** an independent test of the operator's tools.

**How it showed.** With a `grace_ms` under 500, a coordinator or machine with the edited file was refused, and was advised to use new folders.

**Cause.** The default of `commit_ms` depends on `late_s`, and files were compared with their defaults filled in.

**Fix.** The two defaults count as the same city, and the cluster keeps the one with which it began. The digest in heartbeats is unchanged, since the last release compares it.

**Cost.** A file that states the other default is accepted too, and that value is ignored.

**Test.** `TestACoordinatorIsAcceptedWithLateReadingsAddedToAShortGrace` in internal/coordinator, and `TestLateReadingsCanBeAddedToACityWithAShortGrace` in internal/cluster.
