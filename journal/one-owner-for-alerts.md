# One owner for alerts

## The problem

Up to 0.9.0 [every gateway judged and posted](alerts.md#who-judges), and the gateways then reconciled what they had done. An alert's state lay in memory, at the coordinators, in two folders of each gateway and in the store of history.
Delivery took 2,749 lines and had 25 of the 44 bugs of alerts, and the simulation never ran it. Three bugs stayed open, each after a fix that had added a mechanism:
[an unsaved alert](bugs/an-unsaved-alert-dies-with-its-gateway.md), [a full queue](bugs/a-full-queue-drops-alerts.md) and [a late resolution](bugs/a-resolution-in-flight-ends-a-later-jam.md). After restarts of gateways, about 800 of 18,600 episodes came out of order.

All came from one promise, that alerts flow without a leader. We withdrew it.

## The design

The leader names one gateway for the duty, with a term. That gateway writes a rule's states and its outbox in one record, fenced by the term, and posts only what is committed. The choices within that were made by argument, unless they have a number.

| question | chosen | not chosen |
|---|---|---|
| Who owns? | One gateway has all rules. | One for each rule, by compare and swap: 5,000 elections, and a compactor needs a duty anyway. |
| What is atomic? | One record, since a commit may be cut short. A selector has 16. | A log of transitions with snapshots writes less, but hold times need the snapshots, and those need the shards too. |
| Where is a post's success noted? | In a small record of the rule. | In the shard: each list would write its states a second time. |
| When is the next post made? | Once that note is committed, with one notification of an alert in a list. Only the newest is ever repeated. | At once. A new owner then repeats "firing" after "resolved". The simulation shows that in its second seed. |
| Where does a new owner begin? | At one checkpoint for all rules, written every 5 s. | At a time in each shard: 6,600 idle records would have to be written again and again. |
| What do other gateways show? | They judge too, and take what fires from the records. | Asking the owner, which fails with it. Saving every state, which changes each second. |
| How does a deleted rule go on? | Each record has its rule. | A second record that the leader writes with the deletion, as before. |
| Is "no leader" an alert? | No, a notice. | An alert that is posted uncommitted is the first bug again. |
| Who posts that? | The owner. | Every gateway: a receiver would hear it several times, and also whenever any one gateway is cut off. So if the owner is down too, nobody says it. |
| What is one cause of missing data? | The matches of a rule that lose theirs within five minutes. | One alert for the rule: a road that never has data hides each later outage. One for each kind of answer: a dead station gives gaps, then `incomplete`, then little observed. Across rules: their labels route them apart. |
| Does Alertmanager get a backlog? | Yes, like any receiver. Its repeats do not wait for that. | Only what fires now, which is a second path for little gain. |

An owner that hears no mergers leaves its gaps unread for 10 s. Otherwise it would commit them as judged, and the next owner, who has the answers, would pass over those windows.

## Numbers

Real processes, 3 stations and 2 gateways on 4 cores, with a receiver in Python. 600 queries jam for 2 s in every 4, under one rule with a selector and one for a query. For 130 s, gateways are killed and lose their folders, or all coordinators are, or both, and half the time the receiver is down.
The faults are drawn at random, and were not the same in the two runs.

| | 0.9.0 | one owner |
|---|---|---|
| From a window's end to the post, without faults: median and most | 1,294 and 1,671 ms | 578 and 619 ms |
| Episodes | 24,040 | 22,838 |
| Missing | 1 | 0 |
| Out of order | 2 | 0 |
| From the last fault to the last post | 92 s | 2 s |

With one selector on 30,000 queries that jam at once, all alerts were posted within 3.7 s, and all resolutions within 2.6 s. The leader took 0.04 cores, against 0.03 when idle. Killing both mergers gave one alert for missing data.
When 5,000 rules for one query each fire at once, the last is posted after 10.7 s, since the owner writes at most 1,000 records a second. Each of those has its own alert for missing data.

The simulation runs the same ruler under all its faults, with more aimed at the owner, and checks what the receiver hears against audited answers. It catches eight planted bugs.

## What went wrong on the way

- The first check excused every window for which an owner had had a gap. So it could not see an owner that reads its gaps too soon, and a planted bug lived for over 100 seeds. It now excuses a gap only after the owner's wait, and still did not show that bug in a minute of seeds: the duty mostly moves before a gap is saved. A test of the ruler alone shows it.
- Hold times were saved every 30 s. With `retention_s` of 30, each change of owner then brought a notice of missed windows. It is now a fifth of the retention, if that is less.
- A gateway that did not yet know the time took a deleted rule for as old as its creation, and would have given up on it at the first failure. It now owns nothing until it knows the time.
- Entries were dropped at twice the room even if the store was only slow. With 25 rules on 2,000 queries that all changed each second, and the webhook down, the first rules took every turn at the store for their short pages, and 15 notices followed.
  Now the longer outboxes spill first, answers wait while the store catches up, and nothing is dropped unless the store fails.

## What it costs

New alerts wait while no coordinator leads, and about 5 s for a new owner. No other gateway steps in for an owner that reaches the coordinators and not the webhook. A backlog of one query drains at one notification for each commit.
An owner that is killed can leave a page in the store that nothing names. An alert that 0.9.0 posted to Alertmanager and never saved is not known after the upgrade, and times out there.

The evaluation stays in `gateway/alert`, since it needs the gateway's queries. Every file of the old delivery is gone, with the tests of its mechanisms: receipts, foreign episodes, notes, shelves and the handshake.
