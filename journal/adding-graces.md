# Adding a grace while a group is away

A grace was added in one commit, for the seconds from 10 s later on, and the reply stated that second. But a second has the graces of its epoch. A group that was down, or ran on without a coordinator,
got its next epoch later, and called readings `late` that the reply had promised to save. An [independent review](graces-review.md) found that. It was first listed as a limit, and the outside check was told to allow for it.

A group that runs on by itself cannot know of the commit. So no second can be promised before every group has been heard.

| option | verdict |
|---|---|
| Seconds without an epoch take the next epoch's graces | It mends a group that is down, and not one that is cut off. Not built. |
| Groups first prepare, and the second commit gives the first second to all | A station or merger that misses the second commit cannot tell which seconds have the grace. It would have to stop saying `late`, and stop answering, for as long as no coordinator leads. Not built. |
| **The first commit is as before, and promises nothing. The second states from when every group has the grace** | No node needs the second commit, so none waits for it. |

The price is that, after a fault, some groups have the grace before the stated second. The list says from when, as `partly_from_ms`, and answers count those readings. Without a fault the two seconds are the same, and the reply takes about 3 s.

There was a second way to the same broken promise. A station that is cut off from the coordinators loses its seats, so the grace is stated without it. It still routes, and called a reading of 61 s `expired` in a city that by then had an hour's grace.
Each grant now says how many graces there are. A router calls a reading `expired` only if it is from before the last grant that agreed with its view, and otherwise leaves that to the group.

[The tests](../internal/station/raise_test.go) have both cases, and `review/cutoffs` again allows no `late` or `expired` within a stated grace.
