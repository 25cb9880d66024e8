# The Helm chart

**The problem.** Gridline keeps a group's copies in different zones, so each node must know its zone. And only one node of a role may restart at a time. Kubernetes gives neither for nothing.

| option | |
|---|---|
| A StatefulSet for each role and zone | The first plan, since each can then be given its zone as a constant. But an update rolls all twelve at once, which restarts three of five coordinators together. It needs `OnDelete`, and an operator or a script that deletes the pods in turn. Not built. |
| One StatefulSet whose pods run `gridline machine` | It rolls in turn, but roles cannot be sized apart, and the launcher hides its nodes from the probes. Not built. |
| An init container that asks the API server for its machine's zone | It works on old versions, but needs a cluster-wide role, and a second image. Not built. |
| **A StatefulSet for each role, with the zone from the pod's own label** | Chosen. The scheduler spreads the pods, and from 1.35 Kubernetes copies the machine's zone to the pod. An update restarts one node of each role at once, which is what the restart of one machine does. |

On an older version the label is empty, and the cluster would silently have no zones. So the chart refuses that.

`found first` was to be an install hook. But a release that is installed again after its volumes were lost would then say that there had been no cluster, and its past would read as an empty road. It stays a command.

Each role has one Secret. A pod could mount only its own key by `subPathExpr`, but such mounts are never updated, so a renewal would need a restart.

## The test

No container can run on our machine. The API server, the scheduler and the controllers can, so only the kubelet is ours: it runs each pod's command in a network namespace, with a new address at each start.
The namespace enforces the `restricted` pod security standard. The recorder and the checker are those of `review/`.

The first run passed: all 17 pods were replaced and a zone was dark for 15 s, in 102 s together, on six busy cores. No window was incomplete, 13,808 counts were exact, and the slowest answer took 2.5 s.
