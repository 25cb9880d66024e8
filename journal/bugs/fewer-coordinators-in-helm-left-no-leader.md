# With Helm, fewer coordinators left no leader, and more never joined

**Found by** an independent test with a real control plane.

**Cause.** The list of coordinators was in every pod's arguments, so a third coordinator restarted while two went. New ones need `gridline coordinators add`, which nothing named, and whose default port was not the chart's.

**Fix.** Pods read the list from a ConfigMap when they start, so a change of `replicas` or a rollback restarts none. `coordinators add` takes the ports that the others use, and a new pod's `/healthz` names the command.
A refusal by `lookup` was not chosen, since a rollback passes no such check.

**What is left.** Growing still takes that command, and an upgrade that lowers `replicas` and also changes the pods still restarts a third.

**Test.** `test_a_change_in_the_number_of_coordinators_restarts_no_pod` in deploy/helm/tests, and `TestANewCoordinatorIsExpectedAtThePortsOfTheOthers` in cmd/gridline.
