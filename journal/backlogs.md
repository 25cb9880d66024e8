# Backlogs behind live readings

With later graces an old reading can still be saved, so a backlog is worth sending. But every sender had treated old readings as mere questions about their status.
Figures are from three cores of a busy machine, which the cluster, the broker and the sender shared.

## How a sender learns the graces

1. *An option.* It is wrong once graces are added to a running cluster.
2. *Asking a gateway.* A token that may only send cannot.
3. *A header in the station's reply.* Chosen. A Go sender asks again when an ack names a grace that it does not know.

The Go client names graces only with `ReportGrace`, since released programs compare a status with `Saved`.

## The order of a backlog

Oldest first puts a bus feed behind an hour's backlog, and so into the hour's grace. Newest first loses what is about to expire. So readings go by the end of their present grace. This was reasoned, and not measured.

## Kafka

In a partition the backlog lies in front of the live messages. We guessed that the sender's own priorities might be enough. They are not, since the live messages have not been read yet.
Four partitions held a backlog while 10,000 live readings a second came. The two sources ran alternately.

| backlog | source | live seconds that missed their first grace | drained in, s | peak memory, MB |
|---|---|---|---|---|
| 3 M | one reader | 3, 2, 2 | 6.2, 5.1, 5.7 | 661, 599, 647 |
| 3 M | two readers | 0, 0, 0 | 6.7, 6.7, 5.7 | 562, 554, 555 |
| 12 M, one run | one reader | 15 | 17.7 | 667 |
| 12 M, one run | two readers | 0 | 21.6 | 610 |

Two readers are chosen, though they drain up to 30% more slowly. Pausing the one reader when memory is full was not built: one dead group would then stop the whole city's live feed.
So a batch that is not settled in 10 s is forgotten, and its offsets join the backlog. The price is that its other readings are sent twice.

While a source or its broker is down, answers are as if the vehicles were silent. `observed`, `refused` and `silent_stations` are all measured at stations, which cannot know of a source. That stays a limit.

## Many small batches

Both senders passed their tests with large batches, and failed with what an outage really leaves.

| case | at first | change | then |
|---|---|---|---|
| Python, 20 batches of 50 a second, the cluster stopped for a minute | With 64 requests under way, the backlog still grew after the restart, and 70% of the live readings missed their grace. 110 s of CPU. | Small batches share a request. | It drained within 10 s, and no live reading missed after that. 27 s of CPU. |
| Go, 500,000 calls of `Submit` with one reading each, and no station up | It did not end in 100 s, since it looked at all of them every 50 ms and after each failed dial. | It looks at them for a tenth of its time. | 0.5 s to submit, and 4.1 s to drain. |

## What is left

`observed` is about the first grace. After a stop of a minute, all 540,000 readings of two senders were counted, and the bins of that minute still read as unobserved.
