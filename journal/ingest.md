# Ingest: what it costs to hear a reading

All figures are from one 32-core machine that was busy with other work, so they are CPU times and best read as ratios.

**Problem.** The trials before the design showed that a station's cost lies in wake-ups and system calls, not in readings.
A station needs its readings only a few times a second, but a socket wakes it for every batch.

## Not waking for each batch

| option | |
|---|---|
| Read batches as they arrive | The usual way, and still the way for quiet streams and under TLS. |
| Do not wait on the socket, and read it before each round | Does not help in Go: the socket stays in the runtime's epoll set, and every arrival wakes the polling thread though nobody waits. Not built. |
| Take the descriptor away from the runtime | Then nothing notices a full buffer or a closed connection between rounds. Not built. |
| **Raise the socket's low-water mark, and read it before each round** | Chosen. With `SO_RCVLOWAT` at 256 KiB the kernel stays silent, yet a read that does not wait still gets whatever is there. A flood or a hang-up wakes the station as before. |

One real station of a four-station cluster, sent 200 batches of 25 readings a second for 20 s on one stream, twice. CPU and the number of times that
its threads were scheduled are from `/proc/PID/task/*/schedstat`. "As they arrive" is a build without the line that sets `Collect` in `cmd/gridline/station.go`.

| | millicores | scheduled a second |
|---|---|---|
| as they arrive | 31.3, 32.5 | 820, 881 |
| collected | 12.9, 12.7 | 249, 277 |

The benchmark's senders make only about 12 batches a second for each station, and there the gain is hardly above the noise.
`gridline bench --profile town --seconds 15 --seed 1 --node-binary ...`, alternately:

| | stations' cores | acknowledgement p99, ms |
|---|---|---|
| as they arrive | 0.261, 0.268, 0.258 | 306, 316, 311 |
| collected | 0.234, 0.269, 0.233 | 311, 314, 314 |

So it is mostly insurance against senders that batch badly. The price: a reading that arrives in the last 50 ms of its grace, at a station that does not own it,
is seen only at the commit, too late to be forwarded.

**A wrong guess.** The first version let go of a stream as soon as one collection found it empty. But a station collects twice in
a round, 50 ms apart, so a sender of 10 batches a second would have flapped between the two states. It now goes by a second of silence.

**Verdicts** needed no such device. They are appended to a buffer, and a goroutine that can run only once the logic has finished writes them.
In the run above, 4,000 verdicts came in 81 reads: one for each round. A saved batch's verdict is 8 bytes.

## The stream's form

Rows of 26 bytes, with no compression. A mean station hears 130 KB/s, so bytes are not the cost, and a sender in any language
needs one line of packing. An HTTP upgrade, not a port of its own, lets tokens and TLS be handled in one place. gRPC was not tried:
its own goroutines read the socket, which rules out the above.

## JSON

One bad reading must not fail its batch, and its detail must name the field, which decoding into a struct cannot give.
1,000 readings a body, two runs each: `go test -bench . ./internal/station/ingest`, and `go test -bench . ./jsondecode` in `experiments/`.

| decoder | ns a reading | allocations a body | |
|---|---|---|---|
| `encoding/json`, in one pass | 1,890, 2,283 | 6,020 | does not do what the API promises |
| `encoding/json`, reading by reading | 3,194, 3,883 | 12,019 | |
| `fastjson`, validated first | 676, 638 | 2 or 3 | builds a tree of the whole body first |
| **`jsontext`, token by token** | 832, 777 | 2 | chosen |

`fastjson` is a fifth faster, but its tree has a node for every value, so a hostile `[0,0,0,...]` takes many times its size
before any limit of ours can act. The whole city in JSON would spend 1.6 cores on decoding. The same hostile body showed a hole in our
own bound: two bytes of request make a hundred of reply. Faults are now charged to the same budget as bytes.

## MQTT

A broker library gives a hook for each message, but we need to acknowledge late, in order, with many messages in flight, and need none
of a broker's routing or sessions. So only the packet codecs of Eclipse Paho are used. They allocate whatever length a packet claims, so
the length is checked first. QoS 2 needs no state, since a repeat counts once anyway.

Version 3.1.1 cannot refuse a message. The options:

| | why not alone |
|---|---|
| Acknowledge anyway | The PUBACK no longer means saved. |
| Stay silent | Each refusal takes one of the client's places in flight for good, and it stalls with no error. |
| Hang up | True, and right for `unknown`. But a client that keeps its session resends a `late` message for ever. |
| Publish the refusal, then acknowledge | Only a client that listens for it learns the truth. |

We hang up, and first publish the refusal if the client has subscribed to those by their exact topic. Tried with `mosquitto_pub` 2.0.11 in all three versions.

## GTFS-realtime

Stamping reports with the time of the poll would make the default grace work, but would put them in the wrong window, and make a report seen by two
bridges two readings. So the feed's time is kept, and the grace must be long. docs/feeds.md has the trial.

That trial found a fault elsewhere. A cluster's first second was the one in which it was founded, and mergers are not ready until they have a frame. With a
grace of 20 s, `up` took 21.4 s to serve. The first second is now the next to be sealed: 2.5 s, and 1.5 s with a grace of 60 s.
