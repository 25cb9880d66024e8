# What feeds and files lack

An independent review fed 0.7.0 with ordinary feeds and files. The counting held, but the ways in lost or made up readings, and the answers said `observed` 1.
Most had one shape: something was missing, and what was missing went with standing still, or passed for an empty road.

We took three rules. What has one meaning is worked out. What could be misread must be stated. What is left out is quoted, and lowers `observed` where it can.

## A heading for a vehicle that stands

Receivers lose the heading at a standstill. With ten northbound buses that stopped, a query for the north counted 20 of 60 readings.

| option | against |
|---|---|
| stations carry the heading over | They would keep state by vehicle across groups, and replicas could differ. |
| count a reading without a heading in both directions | One carriageway's queue would show on the other. |
| whoever sends on a vehicle's behalf keeps its last heading | Vehicles that send straight to a station must do it themselves. |

We chose the last, once, in [track](../internal/model/track), for the Kafka source, the GTFS bridge and the import. The last heading alone is wrong for a bus that reports every 30 s and has turned a corner,
so after 20 m it is the bearing of the way. Only the bridge does that for moving vehicles, since whole feeds have no bearing.

It costs the Kafka source memory. In the test of its rate, at 100,000 messages a second, every reading has a new id, which is the worst case: 382 MB, where 0.7.0 took 61.
The cores were 0.33 and 0.37, in one run of each. At most about two million vehicles are remembered.

A heading of -1 means none in MQTT and Kafka, whose senders often never see a refusal. `POST /v1/readings` still refuses it, as its documents promise, and says what to send.

## Speeds from positions

A feed that stamps old positions with new times gave p50 0 and p85 30 m/s for buses at a steady 10.

| option | result |
|---|---|
| derive only between changes of position | A bus that stands gives no reading, so jams vanish. With reports every 15 s and a feed every 10 s it still gives 7.5 and 15 m/s. |
| a mean over the last two minutes | About right, but spread over a kilometre, which is of no use for a street. |
| refuse only feeds without a time for each vehicle | Misses those that copy the feed's time to each vehicle. |
| also refuse while over a quarter of the quick steps follow a repeated position | Chosen. |

The first two were worked out on paper. The last is tested on seven patterns of reports and feeds, and on buses that stand for 20 s in every 120, where a tenth of the steps follow a repeat.
Our first version believed a feed as soon as one bus had made a quick step that followed no repeat. With staggered reports every 15 s it sent 12 wrong speeds before the first leap.
It now waits three feeds, or a minute if nothing moves. A feed that is rewritten about as seldom as its vehicles report has too few repeats to be noticed.

## Kafka

**Two clusters.** The default group has the cluster's id. For a `--group` that is given twice, we put the id in the name of the balancer, so that the brokers themselves refuse the second cluster. Asking the brokers
who is in the group would race, and a protocol type of our own would hide the group from Kafka's tools.
That had a cost that we did not foresee. A static member that returns gets its old partitions, and the library corrects that only for balancers whose names it knows. So partitions that were added
while the source was down were never read, which the new test showed. A source now asks for one rebalance after it has joined.

**Transactions.** Reading only committed messages lets one producer that hangs hold back all, and reading everything counts what was aborted. The source reads everything with the markers, and holds back
each transaction's readings itself. It commits no offset past one that is open.

**Other errors.** One that the brokers call final, and that lasts 10 s, ends the source. It cannot tell the stations what it has not read, so being down is the plainest signal that it has.

## The import

| for rows that cannot be used | against |
|---|---|
| refuse the file | One bad row in millions, or a line of totals, would stop a vendor's month. |
| refuse above some share | Any threshold lets one street lose all its rows unnoticed. |
| lower `observed` where the row might have counted | Up to four more counts of a bin, only if it has such rows. Chosen. |

Readings for bins that the cluster has recorded could not be added to them: bins have no vehicle ids, so repeats would count twice. The gateway lists those bins, and the command fails.

The unit of a speed and the order of day and month are never guessed. Nor is the unit of a time: its size would tell for an import, but not for a replay's offsets, and they share one reader.

We expected the new reader, which takes every value through one general form, to make imports slower. They got faster. That is probably the sort for repeats, which now stops at the first field that differs; the two were not timed apart.
These are 5 million rows into 11 queries, old and new in turn, on three cores that other tests shared:

| file | 0.7.0, s | now, s |
|---|---|---|
| CSV, Unix milliseconds | 7.4, 6.5, 6.6 | 5.1, 4.7, 4.3 |
| CSV, RFC 3339 | 6.2, 7.4, 6.7 | 4.7, 4.8, 5.6 |
| Parquet | 5.6, 5.3, 5.8 | 3.6, 3.5, 4.2 |
| Parquet, a tenth without a heading and a hundredth without a speed | 5.9, 5.8, 5.3 | 4.6, 4.7, 4.3 |
| CSV with gzip, in local time | refused | 5.9 |

Both take 400 to 460 MB.
