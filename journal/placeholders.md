# Zeros that stand for no value

## The problem

An independent review imported files in which a missing value was written as 0. Each gave a false figure with `observed` 1 and exit status 0.

| input | got |
|---|---|
| An eastbound vehicle stops, and reports the heading 0 while it stands. | Its street counted 1 of its 3 readings, so the queue vanished. |
| A column of headings that is all 0 | The eastbound street was stored as empty. |
| A column of speeds that is all 0, of a vehicle that drives | Its readings counted as standing. |

The GTFS bridge believed the same zeros, and took km/h for m/s. But 0 is also a true heading and a true speed. Only the vehicle's own positions tell the two apart.

## Options

| option | outcome |
|---|---|
| A flag that says that 0 means none | Not built: the default would still be wrong. |
| Replace any standing vehicle's 0 that its track contradicts by over 45 degrees | Built first, and wrong. The tutorial's vehicles report once a minute from random places, half of them with a true 0, and its exact recount failed. |
| The same, only if the vehicle had no time to turn, or nine in ten standing readings of the source have 0 | Chosen. The tutorial is exact again. A slow feed in which only some devices write 0 is missed. |
| Derive an import's headings when all are 0 | Not built: an import stores for good, so it refuses instead. |

A whole source is judged after 20 steps at 4 to 40 m/s. Its speeds are in another unit if they overstate the way covered 1.8 times: mph gives 2.2, and we guess that corners give up to 1.4.
These thresholds come from reasoning and made-up feeds, and have not been tried on a real one. The bridge keeps nothing on disk, so it believes the first poll or two after each start.
