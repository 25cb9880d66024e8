# Coordinators whose connections stall

## The problem

| fault | a leader after |
|---|---|
| Three coordinators were cut apart for 110 s | 107 s and 108 s from the cut's end |
| The same, where the cut answered with resets | 1 s |
| A firewall forgot their open connections | 145 s |
| Packets of over 1,200 bytes were lost at the leader's etcd port | No query could be registered for as long as that lasted |

etcd 3.7.4 means to time its streams out after 5 s. But it sets a transport's `Dial`, which Go ignores beside `DialContext`. So a stream waited for TCP's next retransmission, or its keep-alive.
And Raft keeps a leader whose heartbeats are answered, which are small.

## The options

| | verdict |
|---|---|
| **`TCP_USER_TIMEOUT` on accepted connections,** as the mesh has | Chosen. The end that accepts a stream is the one that writes to it. It also mended the loss at one port, since etcd then posts its entries. |
| Hand the lead over after a failed commit | etcd hands over only to a follower with the whole log, and none has it. |
| Leave Raft after a failed commit | It would have to join again, by a copy that cannot pass. |
| **Fall silent for three election timeouts** | Chosen. The others elect a leader, and it stays a follower. |

A failed commit does not show a leader that only receives no large packets: its entries go out, and the replies are small. Large requests never reach it. So a leader also exchanges 10 kB with each voter at every election timeout,
and falls silent when that has failed with a majority for over 5 s. That is 27 kB/s each way with five. If every path loses large packets, the lead goes round every ten seconds or so.

## Figures

Seconds until a coordinator led, in `gridline-lab faults`, with every promise kept.

| | |
|---|---|
| `long-cut`, of 56 s | 3.9 |
| `firewall`, from the fault | 10.8 |
| `black-hole`, of what the leader sends | 3.4, 2.6 |
| `black-hole`, of what it receives | 9.5, 8.8 |
