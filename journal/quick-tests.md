# A test command that is quick and sure

## The problem

On a fresh machine with two cores, `go test ./...` took 944 s and failed: a station's port was taken between its choice and its use.
That machine gives ports from 16384 up to outgoing connections, and the launcher assumed that they begin at 32768.

## Ports

| option | |
|---|---|
| Nodes listen on port 0 and report their ports | Not built. A node's command line must bring it back at the same address. |
| The launcher listens, and hands the socket to the node | Not built. A node that is restarted by hand gets no socket. |
| Choose outside the kernel's range | Chosen. It costs nothing, but the range may leave too few ports, and `machine` must use the ports that firewalls expect. |
| Hold each port with a socket that is bound but does not listen | Chosen for ports inside the range. Linux gives such a port to no outgoing connection, and the node can still listen on it. It costs the launcher a file descriptor for each port. |

Each start is of 100 stations, in a network namespace in which another program opens up to 200 connections a second. It counts if all 107 nodes
are healthy, and a station that is then killed comes back by its command line.

| range of outgoing ports | before | after |
|---|---|---|
| 10000-32767 | 7 of 10 | 50 of 50 |
| 16384-65535 | | 5 of 5 |
| 1024-65535 | | 15 of 15 |

The first version of this check passed the old program too. It waited only for `cluster.json`, which `up` writes even when a station has died.

## Where the time went

All the tests together used about 1,460 CPU-seconds, of which the simulation's seeds and mutants used 825. Tests on real processes use little CPU but wait long,
and `go test` runs only two at a time on two cores. So the quick set has fewer seeds, leaves out the tests that wait longest, and runs four clusters at a time.

Fewer test programs would have gained little. Linking them all takes 27 CPU-seconds, beside 272 for compiling and 45 for `vet` (one run, on busy cores).
`GOGC=400` saved the simulation a tenth of its CPU for more than twice the memory, and was left out.

At 93659d4, with an empty build cache, the quick set took 267, 265 and 266 s on two cores. The three runs were side by side, each on cores of its own:

    GOCACHE=$(mktemp -d) taskset -c 0,1 go test ./...

At d4de19c, with all the features of 0.3.0, three such runs in a row took 318, 352 and 321 s. On 16 cores one took 70 s, and 37 s without compilation. `.ci/run` took 18 minutes on 16 cores.

At 4a04d78 the README's two commands ran on a new machine with 2 cores and 8 GB, each with an empty build cache. It had no network, so the modules were copied to it beforehand and their download is not in the times.
The demo printed its address after 102 s, of which 98 were compilation. It then took a seventh of the cores and about 700 MB, and left nothing behind after Ctrl-C. `go test ./...` took 381 s, and one test failed:
that of the layers listed packages by a pattern that makes Go fetch modules which nothing needs. It now lists them by path. With that, all passed on the same machine, in 446 s.

At 0.6.0, on two cores of a machine whose others were busy, the demo printed its address after 99 s from an empty build cache. `go test ./...` then passed in 649 s, of which the simulation took 411.
That is more than the 8 minutes that the quick set is allowed.

## CI's steps side by side

At 43cfbc69 `.ci/run` took 34 minutes on 32 cores. The long simulation used 4,070 CPU-seconds, of which the mutants, one at a time, used 1,130. The quick one used 550, and was repeated whole under the race detector.

| change | by itself |
|---|---|
| Known bugs' tests only in the long set; one seed for each scenario of counts, and two for random faults, in the quick set | Not measured apart. On two cores the quick simulation now takes 131 s, with the pairs' tests added, where it took 411 at 0.6.0. |
| `GOGC=400` in the simulation | 6.75 to 5.97 CPU-seconds on two tests, one run each. |
| The race detector takes only the simulation's random faults | 73 s for both kinds of replication. It no longer sees the scenarios. |
| Mutants in parallel, on two cores each; the review's four files in parallel | The review ends with its longest file, after 530 s. |

The first try ran all steps at once, with only the simulation at a low priority. Two things went wrong. The other packages' own simulations starved the tests of real nodes, so packages are now in four sets, with priorities.
And the simulation grew to 28 GB: each parallel test started a worker for each core, and the larger `GOGC` multiplied that. Its tests now share one set of cores, and its largest process was seen at 13 GB.

At ea5a4eee, in a fresh clone with an empty build cache, the whole took 806 s, beside a check on four cores. That includes the pairs' tests, the quick set and Schemathesis, which are new.
Schemathesis at once found a parameter that took more than its schema allows. The longest steps are the coordinators' simulation (697 s) and the long tests of `cmd/gridline` (631 s).

The quick set took 482 s on two cores from an empty build cache, in one run at a high priority while CI used the other 30. That is 2 s over its 8 minutes.

## The quick set at 0.8.0

It had grown to 557 s on two cores from an empty build cache. More seeds and waits went to the long set, which runs all that it did. Each line is one run in a fresh clone, with `-json`,
on a machine whose other 30 cores were overloaded. All passed.

| quick set | s | CPU-seconds | simulation, s | `cmd/gridline`, s |
|---|---|---|---|---|
| Fewer seeds of the mergers, the pair and the quorum; seven tests moved | 590 | 1,025 | 117 | 165 |
| One seed for each scenario of the simulation; 22 more tests moved | 507 | 914 | 68 | 86 |

**That is still 27 s over its 8 minutes.** Seven more tests and some seeds were moved afterwards, which had taken about 80 s of the two cores. Two later runs, at f4194a36 and 7a8b3a18, took 501 and 534 s (903 and 963 CPU-seconds), the first on an otherwise idle machine. So the 8 minutes are still missed.
Beside the second, on two other cores, the demo printed its address after 137 s.
About half of the CPU is compilation and `vet` of 1,250 packages, which no seed changes. Linking and starting the 111 test programs takes 75 CPU-seconds.

The race detector runs with the quick numbers of seeds, so it now sees fewer of the mergers', the pair's and the quorum's. Tests that were moved from outside the simulation still run under it.

## What the split costs

A change can now break a long test unnoticed. Within minutes, a renamed parameter left two mutants without their place in the code.
So the quick set checks that every bug's place exists, which needs no build.
