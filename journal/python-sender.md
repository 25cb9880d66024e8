# The Python sender

## The problem

Each `submit` made its own request, and httpx looks through all its connections for each request that begins or ends. An ack takes a third of a second, so 200 single readings a second kept about 70 connections busy, and the sender never caught up.
In batches it took 17 µs a reading, and 27 from a DataFrame. The aims were 30,000 single readings a second, and 500,000 from DataFrames.

## What each change gained

[measure_sender.py](../python/examples/measure_sender.py), with four stations on the same four cores of a very busy machine, one run of each. The figures are the sender's CPU for a reading.

| | 30,000 single readings a second | 500,000 a second from DataFrames |
|---|---|---|
| Small calls gather for 20 ms; each reading is encoded once; DataFrames by columns, with pyarrow | 73 µs, and 14% late | 5.6 µs, and 8% saved |
| A client for each request under way | | 2.8 µs, all saved, at 370,000 a second |
| A future without a Condition; rows formatted without `json` | 45 µs, and 36% late | |
| One join for all columns | | 2.3 µs, all saved, at 490,000 a second |
| The same code, at a quieter moment | 34 µs, all saved, at 28,000 a second | |

We had expected JSON to be the cost of single readings. It was the garbage collector: a `Future` is ten objects, and 15,000 are alive at once.
`LightFuture` sets the private fields of its base class, which have not changed since Python 3.2.

A call that shares a request gets its result as soon as its own readings are settled. Otherwise one reading that stays `unknown` would hold up 600 others for a minute.

## Results

In three runs of 6 s on a quieter machine, at d7107ad5, every reading was saved. Single readings went at 30,000, 29,000 and 30,000 a second, for 31, 33 and 28 µs each. DataFrames went at 476,000, 462,000 and 500,000, for 2.4, 2.5 and 2.2 µs.
Both take a whole core, so there is no room to spare: in three runs beside clusters that filled the other cores, 5 to 11% of the single readings were late, and DataFrames went at 340,000 to 455,000.

## The option that lost

The binary stream, packed with NumPy, would send a quarter of the bytes. We did not build it. It needs a second implementation of the vehicle's hash, of rounding and of every `details` message, and a further dependency.
JSON came near the aim once stations [decoded it faster](many-connections.md#json). A sender that is short of bandwidth should still use the stream.
