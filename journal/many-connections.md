# A connection for each vehicle

## The problem

A city may well give each vehicle its own MQTT connection. A reading then cost a station 96 µs, and a connection 25 kB: two goroutines, their buffers, and a timer and some thirty allocations for each message. Only a fifth was system calls.
All of it ran on one thread, so a station with 12,000 vehicles saved next to nothing. Binary streams cost 38 µs, and a station refused the 4,097th.

**The roofline** is one read and one write for each reading. A C program that does only that takes 11 to 13 µs on these virtual machines, over loopback, where the write also pays for the receiver's side of the kernel.

## What was built

Streams and MQTT share one kind of connection, in one [set of sockets](../internal/platform/poll). It has no goroutine once it is admitted, and no buffer but for an unfinished message.

- A *pass* reads the sockets that are ready, with one worker for each 64 of them, up to the cores that the process has. TLS and decoding happen there. The logic is then given all that was decoded, in one call.
- The logic hands statuses back to a list. One goroutine writes the acks when it has finished, again with workers.
- After a pass, sockets wake nobody for 20 ms. A round makes a pass of its own first, so no reading misses one for that.
- A PUBLISH without properties and a successful ack are coded by hand. The library does all other packets.
- Timeouts are one sweep a second.

## Options

| option | why not |
|---|---|
| A poller for each core, with connections dealt out among them | A station starts with one core and gains more under load, when its connections are dealt out already. Each further poller also wakes a quiet station by itself. |
| One batch for the logic from all vehicles of a pass | A batch is answered when its last reading is. One vehicle with a fast clock would hold up the others' acks for 5 s. An offer for each message costs about 2 µs. |
| HTTP on the same poller | It would take an HTTP server of our own. A connection for each vehicle by HTTP still costs about 90 µs. |
| io_uring, to make fewer calls | The time is in TCP, not in entering the kernel. Not tried. |

## JSON

A message with one reading was decoded twice, first in search of a list. Flat readings are now scanned by hand, and anything else is left to the general decoder. A fuzz test holds the two to the same result.
By itself that took a reading in a list from 1,372 ns to 437, on a busy core (`go test ./internal/station/ingest -bench DecodingAReading`).

## Results

**The aim of 20 µs a reading is missed, and with TLS that of 4 kB a connection.** These are three runs of [compare.sh](../experiments/overload/compare.sh) at d7107ad5, with 19,000 MQTT connections at one station, beside three overloaded clusters on the machine's other cores.
Every reading was saved. The version before gave no report in any of the three alternating runs.

| | readings a second | stations' cores | µs a reading | kB a connection, resident |
|---|--:|---|---|---|
| plain | 19,000 | 0.46, 0.46, 0.43 | 24, 24, 23 | under 2.7, which is all of three stations' memory |
| TLS | 50,000 | 1.48, 1.51, 1.45 | 30, 30, 29 | about 13 |

On a busy machine they all connected in 1.6 s, and with TLS in 12 s. Vehicles on binary streams were not timed.

Of 28 µs in a profile, the write took 15, the read 2, epoll 2, decoding 2 and the logic 4. With TLS, nearly all of the memory is that of Go's `tls.Conn`, and the collector's room for as much again.

**50,000 connections at one station were not tried.** Our machines allow a process 20,000 open files.

## A second look at the 23 µs

Nothing was changed. This is `perf record` of 19,000 plain connections, in a run that took 24 µs a reading on a busy machine:

| | % | µs |
|---|--:|--:|
| the vehicle's side of the kernel, which over loopback runs inside the station's write | 31 | 7.4 |
| the rest of that write | 21 | 5.1 |
| the read, and epoll | 12 | 3.0 |
| all else: decoding, the logic, the pair, and three stations' rounds | 36 | 8.5 |

Over a real network the first row is another machine's, but a driver's work takes its place. We did not measure that. No function of ours has over 2.5%, and the largest are first touches of a connection's memory.

| tried, on three cores | µs a reading |
|---|---|
| as built | 22.3, 21.6, 20.5 |
| a reading worker for each 512 connections, not 64 | 21.0, 21.1, 21.9 |
| that, and all acks written by one worker | 21.4, 21.4, 20.3 |
| all nodes on one core (as built, beside it: 22.6, 22.2) | 19.0, 20.8, with an acknowledgement p99 50 to 80 ms longer |

So fewer workers gain nothing that can be told from noise, while one core gains a tenth, probably because no socket moves between caches.

## `vehicles` at its full rate

With the benchmark's writes spread over goroutines, `vehicles --vehicles 19000 --seconds 60` is valid. One run on 18 cores of a busy machine saved all 100,000 readings a second, with a p99 of 513 ms and none wrong of 3,637 checked answers.
The stations took 2.7 cores, and the senders 3.9. On four cores it is still void. Our machines allow 20,000 open files, so 100,000 connections have not been tried.
