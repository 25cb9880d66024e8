# Where the time goes

**The question.** Before any more work on speed: which part of the wait, and of the cores, could go?

**Method.** [A script](../experiments/where-time-goes/measure.py) runs the benchmark for 75 s at full size: 400 stations, 2 M readings a second and 5,000 queries, on one idle machine of 32 EPYC cores.
Over 40 s of the steady part it compares the nodes' metrics and the kernel's scheduler accounts, and samples which processes have a thread that waits for the disk. CPU profiles, which were on in every run, divide the running time.
Each column has three runs, which alternated with 17eafa39. No run was void, and none of 3,500 to 3,800 checked answers in each was wrong. A "machine" here is a process, and all share the cores with the senders.

| | `city` | `feeds` |
|---|---|---|
| **From a window's end to its answer:** typical; slowest 1%; slowest, in ms | 519 to 520; 528 to 532; 534 to 590 | 618 to 622; 657 to 664; 661 to 858 |
| The slowest 1% at 17eafa39 | 529 to 572 | 644 to 694 |
| The limit | about 509 | about 509 |
| **Seal,** in ms after the grace: half of the stations; 90%; the last | 2.9; 3.3 to 3.5; 4.0 | 23 to 25; 27 to 30; 30 to 33 |
| **Delivery:** a merger's wait from a second's first frame to its build, mean | 7 to 8 | 42 to 52 |
| **Build and gateway:** the rest of the typical answer (computed) | about 9 | about 50 |
| **A station's time:** running; queued for a core; waiting for the disk; idle | 0.6 to 0.7%; 0.9 to 1.0%; 0.1%; 98% | 1.6 to 1.7%; 4.0 to 4.4%; 1.4 to 3.2%; 91 to 93% |
| Its running time: computing; sending and receiving; disk calls; scheduling | 57%; 24%; 11%; 8% | 59%; 27%; 9%; 5% |
| **A merger's threads, of one core:** running; queued; waiting for the disk | 41 to 45%; 28 to 30%; under 1% | 93 to 101%; 50 to 52%; 1 to 4% |
| Its running time: computing; network | 89%; 4% | 94%; 2% |
| **Cores:** all; stations; mergers | 3.6 to 3.8; 2.6 to 2.7; 0.8 to 0.9 | 8.9 to 9.4; 6.5 to 7.0; 2.1 to 2.2 |
| All, at 17eafa39 | 3.7 to 4.0 | 8.4 to 9.9 |
| Memory in GB; at 17eafa39 | 8.8 to 8.9; 8.9 | 11.0 to 11.3; 11.0 to 11.1 |

Idle time is the wait for the next round. The seal's figures are each station's mean, so they hide single slow seconds.

**The limit** is the grace of 500 ms, which the load chooses, and what must follow it if all were spread over 32 cores. It is computed, from unit costs that were measured on such a machine: 11 µs for a message, 25 for a wake-up and 106 for a sync.
Each of 400 groups needs a sync, two wake-ups and four messages, which is under 3 ms in all. Only the last readings must be built after the grace. A build with 1% of the readings took 73 ms of CPU on a slower machine, so the pair needs under 5 ms. One more goes to the gateway.
By the same unit costs, the stations of `feeds` need 1.4 cores for the messages, wake-ups and syncs that they make now.

**Why the last were last.** They had less work, not more. The tenth of the stations that sealed last delivered half as many bytes as the others, and ran a tenth to a quarter less, but were queued for a core 10 to 20% longer.
All 400 seal at one moment, and the busy ones [have the higher priority](../internal/platform/process/weight_linux.go). No fault was injected. The long tail, from 90% of the stations to the last, is under 1 ms in `city` and 3 ms in `feeds`.

**What follows.**

- `city` is within 5% of its limit, which is nearly all grace. Only a shorter grace can make it much faster.
- `feeds` takes 120 ms after the grace, where `city` takes 20. Every group then makes a frame for each later grace, and the mergers build each. That work could be done before the second is due.
- The tail is short, and nodes mostly wait for their next round. So there is nothing to spread or repeat: each must be given less to do. The stations take five times their limit, and 40% of that is messages, syncs and wake-ups, which follow the number of groups.
- The counts of readings that a filter could not judge, and the new owner of alerts, cost these two loads nothing that shows. Neither load has rules or directed queries. With half of the standing vehicles lacking a heading, directed streets cost a merger [a fifth more](doubt.md).
