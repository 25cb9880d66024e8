# Kafka, and brokers' bridges

A broker is built to deliver everything, in order, however late. Gridline can count a reading only until its second is sealed, by default half a second after its end.
So whatever can no longer count must never stand in front of what can. Unless figures are given, these choices were made by argument.

## Kafka's backlog

| after an outage | for | against |
|---|---|---|
| send the backlog | stations say which readings had been saved | every one is a look-up in a station's log, and live readings wait behind them |
| read it, and drop what is too old | exact counts of readings | an hour at 500,000 a second is many minutes of decoding, in which all live readings are lost |
| always start at the end | simple | a restart within the grace loses readings that could have counted; a pause or a broker's outage still leaves a backlog |
| when nothing in a fetch can count, ask the broker for the first offset that is recent enough | one rule for every kind of outage | skipped messages are counted as messages, not readings |

We chose the last. The trigger is the readings' own times, so a producer with a wrong clock cannot make a source skip while it keeps up.

Our first test of it failed. It stamped a backlog a minute in the past, behind newer messages, and the broker answered with the offset of those. That look-up finds the *first*
message that is recent enough, so one message from the future turns skipping back into reading. Nothing is lost by that but time, and the documents name the cure. The test now lets a real backlog age.

## When an offset is committed

Polls are sent without waiting for each other, since an acknowledgement takes as long as the grace, and committed in their order. Resending until the horizon of 60 s would hold
a minute of readings while a cluster is down. It stops 10 s after the grace instead: by then the second is sealed, and a resend could only learn the reading's fate.

The test kills the source four times under load, then with all stations down, then beside a second member, and kills the broker. With a grace that outlasts all that, the count
must equal what was produced. A source that commits as soon as it has polled fails it: 66,000 of 83,000 readings were counted.

On two busy cores that test failed in 2 runs of 7, with 450 and 2,000 readings missing and none refused. In the run that we traced, all were from the first second. A new group started at a time, and the library finds such an offset
with two requests: the first message after that time, and failing that the partition's end. What was produced between the two was passed over. A new group now starts at the
beginning, and skips the past like any backlog. That skip falls back on an end that it knew *before* it asked. The same test then passed 12 runs of 12 on such cores.

A killed member of an ordinary group keeps its partitions until its session times out, and its own successor waits for that. So sources are static members, named after their machine.
The price is that one which is stopped on purpose does not hand over at once either. Two groups, which cost only repeats, avoid both waits.

## The rate

    go test ./cmd/gridline -run RateOfTheKafkaSource -v -kafka-rate 500000
    go test ./cmd/gridline -run RateOfTheKafkaSource -v -kafka-rate 50000 -kafka-ode

One run of 60 s each, on 16 quiet cores that also held the producer, Kafka 4.4.0 and a cluster of four stations. There were four partitions, one reading in a message, and the default grace.

| messages a second | saved and counted | the source's cores | its memory |
|---|---|---|---|
| 500,000 in JSON | all 30,020,809 | 1.83 | 76 MB |
| 50,000 safety messages of 2.6 KB | all 3,023,900 | 1.15 | 63 MB |

With the sender that has a retry budget, one more run of each saved and counted everything too, on 1.68 and 1.22 cores. Neither is the limit, which was not sought. Partitions are decoded in parallel, so a topic with one partition gets about one core.

## Mosquitto's bridge

With default settings it delivered nothing, for three reasons. It sets a private bit in the protocol's version, which a station refused. It first publishes its own state to a topic under `$SYS`,
and a station hung up on that. And a station hangs up on a late message, which a bridge then offers again for ever.

Hanging up exists so that a PUBACK means saved. To a bridge that promise is worth nothing, for its broker has already acknowledged the message to the vehicle. We considered hanging up
only on `unknown`, where a resend can help. But Mosquitto waits 5 s or more to reconnect, so one group's failover would cost the whole fleet's readings. A bridge is now acknowledged whatever the status.

Then it worked, at 500 messages a second: a connection could have 256 unanswered, and stations commit twice a second. A bridge may have 8,192. Of 80,000 messages in ten seconds,
all were saved with QoS 0, and 10,400 with QoS 1, where Mosquitto's own queue overflowed.
