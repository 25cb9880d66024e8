# Importing 100 million readings

They took 309 s and 378 CPU-s on six cores, where DuckDB made like bins in 43 s and 173 CPU-s. The command held every reading in memory, made one bin at a time, sorted each twice, and waited for each request of JSON.

Decoding the Parquet file takes about 6 CPU-s, clipping and rounding 17, and writing 6.45 million bins 12. So 6 s on six cores is the least that these libraries allow, and 40 s leaves room for everything else if it is all done side by side.

The figures are single runs of `historybench import`, on three cores of a busy machine. Its time was 70 to 74 s throughout, so they are CPU seconds, from profiles.

| change | before | after |
|---|---|---|
| Rows wait in a file by bin; batches are made side by side; repeats are found by a counting sort of their fingerprints; bins are rounded in the command and sent as varints. These were not measured apart. | 378 in the command | 134 in the command, 33 at the gateway |
| Plain Parquet numbers are set in place. Returning each 40-byte cell from a closure cost three times what decoding did, which we had not guessed. | 45 for reading | 26 |
| A pane of a few readings is not rounded a second time. | 8.3 or more | 5.5 |
| The gateway decodes base64 with the newer JSON library. | 8.4 | 2.0 |

That leaves 113 in the command and 24 at the gateway. Two steps take turns: adding rows to the file, at 4 s, and giving standing vehicles their headings, at 7 s. The second is skipped if no row can need it.

Each query of a tally used to try every cell of a station that had readings, which here is 800 queries times 2,000 cells for each bin. It now looks up its own. That was changed before the first run.
Weighing a few readings by distance still scans all the speeds between them, for 7 CPU-s.

In three runs of each in turn, on six cores of an idle machine, a day of 7 million readings took 15.0, 15.8 and 15.9 s with 0.7.0, and 3.3, 3.5 and 3.7 s now. At that size memory has grown, from 610 to 880 MB.
[The full size](history-sums.md#at-full-size) was run with the new code alone. DuckDB's figure is of another file of the same size, and was not measured again.
