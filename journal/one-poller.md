# What a station pays for waking

**Problem.** With pairs, the stations of `city` took 3.5 cores and 12 to 14 MB each. The aim was 1.8 cores and 5 MB, so that all nodes would have 0.4 of the cores of `43cfbc69`, and 4 GB.
**Both were missed.** The [results](#results) say by how much.

A station's threads were put on a core about 80 times a second. Each time the caches are cold, so the profile is flat: what costs is the number of wake-ups, times the lines of memory that each touches.

## The roofline

These are the unit costs of 400 small processes that each act twice a second, on a virtual machine.

| for two rounds a second | cores |
|---|--:|
| 12 wake-ups of 33 µs | 0.16 |
| 44 messages of 11 µs | 0.19 |
| 2 syncs of 125 µs | 0.10 |
| 2 M readings of 80 ns | 0.16 |
| **Total** | **0.61** |

A prototype with the same copies and syncs, but no recovery, coordinators or admission, took 1.0.

## Each change by itself

"Quiet" is `city` for 20 s on an idle machine with 32 AMD EPYC cores, in single runs beside the same seed. "Busy" is 30 to 225 stations on four cores of a machine that had other work,
side by side unless it says otherwise. There a station often finds several messages waiting anyway, so the busy figures understate what a wake-up costs.

| change | measured | without | with | |
|---|---|---|---|---|
| One goroutine reads all sockets ([poll](../internal/platform/poll)) | busy, stations' cores | 0.373 | 0.398 | No gain by itself, in one disturbed run that had other changes too. It is what naps need, and leaves 18 goroutines of 84. |
| [Naps](../internal/station/naps.go) | quiet, stations' cores | 3.28 | 2.89 | An ack comes 9 ms later. |
| The monitor thread sleeps 4 ms, not 1 | busy, ms a station-second | 7.32, 7.45 | 7.13, 7.35 | It no longer hands the processor to another thread during most syncs: 55 switches a second, from 64. A stalled disk holds a station up for about 8 ms, from 2. |
| That for coordinators too, which also start with one thread and read heartbeats together | busy, coordinators' cores | 0.127, 0.137 | 0.073, 0.078 | The three were not measured apart. |
| Frequent messages [coded by hand](../internal/platform/wire/frequent.go) | busy, share of a profile | 4.4% | 3.5% | Less than we guessed. Most of what is left is the first touch of new memory. |
| No ordinary system call in a round; an early batch starts the round; heartbeats go with it; a peer's address is looked up only to dial | busy, ms a station-second | 6.01, 6.39 | 5.60, 6.11 | Not measured apart. Going by `/proc/uptime` while the machine is idle saves about 2% more, by the profile. |
| A group's members in step | busy, in turn, stations' cores | 1.91, 1.86 | 1.53 to 1.78 | See below. |
| No warm heap | quiet, stations' MB; cores | 4,357; 2.56 | 3,307; 2.78 | A real trade. The cores are those of the first minute alone, and the memory is the peak. |

### Naps

Leaving messages in their sockets had been [tried](station-cpu.md), and lost, since it took two system calls for each socket and a wake-up of its own. Now one call masks all the sockets, and the timer that was due anyway reads them.
A connection that carries a pair's messages still wakes the station. In the simulation, over 20 phases, the first ack after a writer is killed takes 26.6 ms, from 24, and after it is paused 469 ms, from 468.

We had not thought of batches that take two hops, as they do during a hand-over. They then missed their round, so a writer takes no naps at such a time.

### Members in step

We believed that a station synced twice a second. `strace` showed 3.2 times with 225 stations. Members had been moved a third of the city apart, so that one power cut takes only one of them,
and a round reached them up to 43 ms apart. So a station synced once as a writer, and once as a backup.

| option | |
|---|---|
| Seat the members in one band again | It gives up the protection from power cuts. |
| Let a sync wait 50 ms for the other round | Acks are later by as much, and one station in three still syncs twice. Not built. |
| A wave that repeats three times along the city | Neighbours may be 7 ms apart, so all stations would commit within 23 ms. Not built. |
| **A wave across the diagonals** | Chosen. Members that are a third apart both ways lie on one diagonal. It must come back to where it began, so neighbours are 13 ms apart, from 7. |

In a random city of 400, 74 writers are still over 20 ms from their backups. A strip with a quarter of the stations has two members of at most 1.5% of the groups, from 2.2%; with 4,000 stations 1.1%, from 0.7%.

We first halved the wave's 130 ms, to keep neighbours as close as before. On a machine that is nearly full, that seems to tip it into shedding. These are runs in turn of 225 stations at the full rate, with their senders on four busy cores:

| | stations' cores | p50, ms | unsaved, % |
|---|---|---|---|
| along the city | 1.80, 1.99, 1.85, 1.85, 1.87, 1.91, 1.86 | 592 to 642 | at most 0.4 |
| diagonals, 65 ms | 2.05, 1.43, 1.32, 1.82, 2.54, 1.55 | 535 to 1,050 | 15 and 28 in two runs, and otherwise at most 0.3 |
| **diagonals, 130 ms** | 1.72, 1.53, 1.76, 1.78 | 536 to 553 | at most 0.03 |

The new times exposed a bug that a test had missed by 2 ms: a writer that had replaced a paused home waited for its readings only if it had had a round before its first seal.

## What lost

The first two are in [variants.patch](../experiments/naps/variants.patch), which applies to `8053cc76`.

| | measured | without | with | |
|---|---|---|---|---|
| Naps through the pairs' messages too, as in the prototype | quiet, stations' cores; ack p99 | 2.68; 561 ms | 2.69; 603 ms | Its timers cost what the messages did. |
| Part of the heap in huge pages | busy, ms a station-second; MB a station | 5.95; 8.0 | 5.95; 9.9 | |

Not built: `io_uring` or asynchronous syncs, which move the wake-ups to the kernel's threads, and need a second path wherever they are forbidden. A sync that Go's scheduler is not told of would spare the monitor, but a stalled disk would then stop the next collection, and the station with it.

## Threads

A station starts with one thread, since idle ones spin. Above 0.35 cores it gets four for each core that it uses, and gives them back after 30 s.
Its limit, for admission and the planner, rises only by as much as its CPU time exceeds the time under the logic's lock. So threads that relieve nothing promise nothing.

## Results

`city` for 20 s on the quiet machine, in turn, with three seeds. The new commit also has the work on each reading's cost. No checked answer was wrong, and nothing was unsaved.

| | all cores | stations' | p99, ms | all MB | stations' | bytes written; sent |
|---|---|---|---|---|---|---|
| `43cfbc69` | 7.58, 6.57, 6.90 | 5.87, 5.21, 5.48 | 625, 574, 590 | 7,600 | 5,380 | 36.7; 26.8 |
| `8053cc76` without the warm heap | 3.92, 3.59, 3.71 | 2.89, 2.68, 2.78 | 562, 548, 560 | 5,060 | 3,310 | 27.3; 28.0 |

The later changes, the calls in a round and the members in step, were measured only on busy cores.
At 20,000 readings a second, in a run of 12 s, the stations still took 2.0 cores and 5 MB each. So most of what is left is fixed.

## What is left

In a profile at a low rate, nearly half is the kernel: 14% sends, 10% writes and syncs, and 12% sleeping and waking. Go's scheduler and monitor have 8%, and the logic is spread over hundreds of functions.
A station still wakes about 20 times a second for its sockets and timers: seven times in a round, and five around a seal. Fewer would take fewer rounds, and acks of up to a second.

Of 8 MB, about 2.5 are Go's own tables, which hardly depend on the heap. Most of that seems to be lists of spans, four for each size class in use. The live heap is 2.9 MB, of which 0.55 is fixed, and garbage and partly used spans are the rest.
A collection takes about 2 ms whatever it frees, so each megabyte less of garbage would cost about a tenth more CPU. 5 MB would need a live heap of about one.
