# What the page may claim

## The problem

On a simulated town in which 5% of the vehicles reported, the page's figures were right and its message was wrong.

- A motorway queue of 350 m was green. Its mean by time was 19 km/h, but the map coloured the 85th percentile by distance, which was 91.
- Of 160 entries at the top of *Worst now*, 139 had at most three readings. A week's ranking called two figures of one reading "exact".
- At seven radar sites the range under a figure, "surely 32.7 to 35.4", missed the radar's figure five times. It bounds the sketch, and was read as bounding the traffic.
- While readings were shed, the ranked places fell from 216 to none, and the only sign was under the last row.
- With later graces, a comparison that reached today never had a verdict, since its newest bin is never final.

## Colours and ranks

| option | result |
|---|---|
| Keep *Against the limit*, with the mean as its default figure | The mean of a street's query is by distance too: 38 km/h for a queue whose mean by time is 6.6. |
| Repeat the gateway's rules in JavaScript | The page already had its own tests of `observed`, which had drifted from the alerts'. It also lacks the times of the readings, which the rule for one stop needs. |
| **Ask for the gateway's verdict with each answer** | One rule for the map, the lists and the API. The page's own thresholds are gone. |

A jam whose readings may be missing stays red and ranked, and is dashed and marked. Grey would hide the worst jams exactly when they overload the stations.
A street without a limit is blue while it moves: green would compare it with a limit that nobody knows.

The cost: with reports 3 to 30 s apart, most streets are grey, and the test's queues turn red only after about 100 s.

The rule for before and after is still written twice, in Go and JavaScript, and tested against one file of cases, because the gateway has no comparison to ask for.

## Words

"Exact" and "surely" are gone. "±" and "between" were rejected for the range, since both read as a margin of error. Leaving it out would overstate a figure with a wide `epsilon`. So it is "rounding 32.7 to 35.4", and its tooltip says what it is not.
"Like a roadside survey" became "by distance driven": ten fast cars that report every 3 s outweigh ninety that report every 30 s, and a survey would not let them.

## Growing old

The lists dropped an answer 2.5 s after the next was due, the ranking 10 s after, and the map stayed coloured for 8 s after the header had lost the gateway. All now go by the gateway's 10 s, and by the header's own signal.

## The demo's archive

All the town's readings for 15 days would be 4.7 billion. The archive gets about one a second, drawn by the time that traffic spends on each road. That takes 26 s on four cores, after the queries' history, which takes 12 s. A drawn street has enough for a week's figure, and "few readings" in a quarter hour.

## A wrong guess

The map fell back to rough speeds in any city of under 20 places without limits. The first test of a motorway without a limit found that its queue was then not red. Only a city without roads falls back now.
