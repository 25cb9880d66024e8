# The web page, the demo and the operators' files

## Drawing 20,000 cells

Every cell changes every second, and the user drags the map meanwhile. MapLibre GL would do that on the graphics card, but
needs WebGL, which remote desktops and control-room machines often lack; it was not measured. Leaflet needs nothing, so the
question was whether it could be made fast enough. Ten seconds of dragging in Chromium with no graphics card, over a live
cluster with 19,881 busy cells, two runs each, on a machine that was very busy with other work
(`experiments/mapdrawing/measure.js`):

| way | frames a second | p99 of a frame | worst frame |
|---|---|---|---|
| a rectangle for each cell, in SVG | 33, 31 | 267, 267 ms | 633, 967 ms |
| the same on a canvas | 53, 52 | 83, 100 ms | 283, 333 ms |
| **a pixel for each cell, stretched over tiles** | 60, 60 | 17, 17 ms | 33, 17 ms |

The mean flatters the canvas: it freezes once a second, at each new picture. The grid is regular, so it is a picture already.
One stretched image would have been simpler still, but Mercator's rows are not evenly spaced, so each row is placed by itself.

With 400 stations and 5,000 queries on the same machine as the browser, at a load average of about 500, the page gave 46 frames
a second.

## Colouring 100,000 streets

The page used to fetch every query, which takes a gateway 1.5 s for 108,240 of them. It now loads the 3,000 largest in view, polls their newest answers, and paints them on one canvas.
A stream for all of them was not built: it would carry every window, while a map wants only the newest, and it ends with 404 when one query of the list is deleted. Only the chosen query has a stream.

On a made-up city of 108,240 queries and 30,000 readings a second, dragging the map for 62 s in Chromium with no graphics card (one run, on a machine at a load average of about 130):

| in view | frames a second | p99 of a frame | worst frame |
|---|---|---|---|
| the whole city | 49 | 117 ms | 167 ms |
| a district | 47 | 117 ms | 200 ms |

On 16 quiet cores, one run gave 56 and 55 frames a second, with a p99 of 50 and 67 ms and a worst frame of 133 ms. A corridor's box grows with its width, so "largest" tends to mean main roads, which is what a far view should show.

A colour is taken from the end of the band that is nearest to the limit, or to the usual speed. The middle of the band would mark some streets as over the limit that are not.

## Moving to another gateway

A page may not call another origin unless that origin allows it. Allowing only the gateways' own addresses would fail for anybody who reaches the first by a name or a tunnel.
So `/v1/` allows every origin, but only while the cluster has tokens: there are no cookies, so a strange site has nothing to ride on. The price is that the page's policy now lets it connect anywhere;
it could already fetch images from anywhere. With its gateway frozen, the page's figures stood still for 5.3 s, and its chart lost no window.

"Usual at this hour" was at first asked once an hour. A page opened in the demo's first seconds, before the history was imported, then stayed grey for that hour. The browser test found it.

## What the screenshots showed

- **The first map was confetti.** A quiet cell has two or three readings in a survey, a third of vehicles stand still, and so
  its median jumped between zero and the limit. The page now blends each cell's medians over several seconds, weighted by
  count, and draws few readings faintly. That is no longer a median, so the legend says "typical speed".
- The benchmark's downtown hears 10.5 times the mean, which among 24 stations is 44% of everything, and left the rest of
  the map bare. The demo's hears 3 times.
- With the axis from zero and a bound of 2%, the band was about as thin as its line. The axis now follows the data.
- "Waiting for data" hid "Incomplete" for as long as the fault lasted, since incomplete answers always come five seconds late.
- The chart began at the moment that the page was opened, though it asked for five minutes. That was a bug in the API:
  `after_ms_of` was ignored unless `after_ms` or an event's id came with it, so a client that resumed as the documents
  said lost windows silently. The Go client always sends an id too, so no test had seen it.

## The demo's buttons

A button that kills a process must not exist in a real cluster, nor be pressed by another site that the user has open. A
flag that switches on code in the gateway would be one slip from production. So the controls live in the demo's own process, which
alone knows the nodes' processes, and a gateway only relays to its socket. They need the token, take only PUT and DELETE, refuse
other origins, and refuse any host name but the loopback's, which stops a site that points its own name at 127.0.0.1.

The surge is real. Each station's uplink is limited to 10 Mbit/s, and three of them hear 30,000 readings a second. The
uplink was chosen over the CPU because limiting it needs no privileges and gives the same result on every machine.
Pinned to two cores with `taskset`, on a busy machine:

| | readings a second | cores | memory | unsaved | answers |
|---|---|---|---|---|---|
| a usual day | 14,400 | 0.35 | 354 MB | 0 | all complete |
| 45 s of surge | about 103,000 | 0.56 | 948 MB | 0 | all complete, and within 0.7 s |

In another run 121 cells were lent to 21 stations.

The demo deletes its folder, and that folder's usual name is also `up`'s. So it empties only one that holds its own mark, and
otherwise takes the next name.

## Monitoring

Nothing measured the thing that users feel, the delay of answers. The gateway's own clock could not: it is set by the answers,
so by it a cluster that is always late is on time. That one histogram uses the wall clock, and there is an alert for wrong clocks.

Ports are chosen at start and stations number hundreds, so a gateway lists the targets. The first configuration looked
right and found no node: Prometheus 2.42 fills in `type: Bearer` for a scrape, but not for discovery. Only running it showed that.

A test has Prometheus scrape the demo, requires a number from every expression of the dashboard, kills nodes, and waits for
eight of the alerts. The other thirteen are only known to parse and to name metrics that exist (but for the certificates', which the demo lacks).
The dashboard passes the strict reader of Grafana's Foundation SDK, but has not been looked at in Grafana itself.
