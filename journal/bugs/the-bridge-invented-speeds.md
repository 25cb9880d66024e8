# The GTFS bridge invented speeds, and sent stale reports again

Fixed. Wrong answers, in 0.9.0.

**Found by** a test with the faults that public reports of real feeds describe.

| how it showed | cause | fix |
|---|---|---|
| Standing buses that stated 0 got a median of 0.7 to 4.6 m/s. | Four quick steps of a wandering position passed for driving, and the zeros for placeholders. | A leg counts only if it takes the vehicle 50 m farther than it has been, and the count begins again if it comes back. |
| One fix that was 500 m off gave derived speeds of 90 and 110 m/s. | Only the range of a speed bounded a step. | A step over 40 m/s gives no speed, nor does one that differs too suddenly from the last speed. Nor does the next, since either end may be the stray. |
| An old entity with a live bus's id was refused at every poll, and hid that bus's steps. | Only a vehicle's last report was remembered, and a far older one replaced it. | Reports are remembered for two minutes after the feed last had them. An older one never moves its vehicle. |
| A silent bus without a time of its own counted in each poll. | It got the feed's time. | It is skipped, unless `--feed-time` is given. |
| `--header Accept-Encoding=gzip` made the feed unreadable. | Go's client unpacks only what it has asked for itself. | That header is dropped. |
| A Kafka heading of `-1.00` cost the reading, and tombstones ended the lease. | A number was compared as text, and no value was taken for bad JSON. | Both are valid. |

**Wrong guess.** That comparing the sizes of two speeds finds a jump. The step back from a stray that lasts two reports can have an ordinary size, so a step that turns back counts with its sign.

**What cannot be told.** A stray that changes a step's speed by less than a bus can, which is 9 to 16 m/s, passes for driving.

**Test.** speeds_test.go and bridge_test.go in internal/gtfs.
