-- Run for each second when it is sealed. Names in braces are filled in by run.py.
INSERT INTO cells
SELECT cell, groupArray(toUInt16(dx - column * {width})), groupArray(toUInt16(dy - row * {height})), groupArray(speed)
FROM (
    SELECT toUInt32(x - ({west})) AS dx, toUInt32(y - ({south})) AS dy,
        toUInt16(intDiv(dx, toUInt32({width}))) AS column, toUInt16(intDiv(dy, toUInt32({height}))) AS row,
        toUInt32(mortonEncode(column, row)) AS cell, speed
    FROM file('{file}', Native, 'x Int32, y Int32, speed UInt16')
)
GROUP BY cell SETTINGS group_by_two_level_threshold = 1, max_threads = 4;

INSERT INTO tiles
WITH arrayReduce('countResample(0, {speeds}, 1)', arrayFlatten(arrayMap(cell -> joinGet('cells', 'speeds', cell), members))) AS counts
SELECT tile, arrayFilter((speed, n) -> n > 0, range(toUInt16({speeds})), counts), arrayFilter(n -> n > 0, counts) FROM shared;

-- A pane is counts by speed: of whole tiles, of whole cells, and of what each term picks from a border cell.
INSERT INTO totals_{now}
WITH
    arrayFlatten(arrayMap(cell -> joinGet('cells', 'speeds', cell), whole_cells)) AS whole,
    arrayMap((cell, low, high, a, b, c) -> arrayFilter((speed, x, y) -> a * x + b * y >= -c AND y >= low AND y < high,
            joinGet('cells', 'speeds', cell), joinGet('cells', 'xs', cell), joinGet('cells', 'ys', cell)),
        cut_cells, lows, highs, slopes_x, slopes_y, offsets) AS picked,
    arrayReduce('sumResample(0, {speeds}, 1)',
        arrayConcat(
            arrayFlatten(arrayMap(tile -> joinGet('tiles', 'counts', tile), whole_tiles)),
            arrayWithConstant(length(whole), toInt32(1)),
            arrayFlatten(arrayMap((speeds, sign) -> arrayWithConstant(length(speeds), sign), picked, signs))),
        arrayConcat(arrayFlatten(arrayMap(tile -> joinGet('tiles', 'speeds', tile), whole_tiles)), whole, arrayFlatten(picked))) AS pane
SELECT query, arrayMap((n, before) -> toUInt32(n + before), arrayCumSum(pane), arrayResize(joinGet('totals_{before}', 'upto', query), {speeds}))
FROM queries;

-- A quantile is found in two steps: among every 64th speed, and then among the 64.
WITH
    toUInt32(new[-1] - old[-1]) AS count,
    range(64, {speeds} + 1, 64) AS marks,
    arrayMap((n, o) -> toUInt32(n - o), new[marks], old[marks]) AS coarse,
    (i -> toUInt32(greatest(1, ceil(quantiles[i] * count)))) AS rank,
    (i -> 64 * arrayCount(n -> n < rank(i), coarse)) AS base,
    (i -> toUInt16(base(i) + arrayCount((n, o) -> toUInt32(n - o) < rank(i),
        arrayResize(arraySlice(new, base(i) + 1, 64), 64), arrayResize(arraySlice(old, base(i) + 1, 64), 64)))) AS speed
SELECT query, toUInt32({second} + 1), toUInt64(count), speed(1), speed(2), speed(3), speed(4)
FROM (
    SELECT query, quantiles, joinGet('totals_{now}', 'upto', query) AS new, joinGet('expired', 'upto', query) AS old
    FROM queries WHERE ({second} + 1) % refresh = 0
);

-- The answers are out. The rest makes ready for the next second.
TRUNCATE TABLE cells;
TRUNCATE TABLE tiles;
TRUNCATE TABLE totals_{before};
TRUNCATE TABLE expired;

INSERT INTO short_history SELECT {second} + window AS due, query, joinGet('totals_{now}', 'upto', query)
FROM queries WHERE window <= 60 AND (due + 1) % refresh = 0 SETTINGS min_insert_block_size_bytes = 4000000;

INSERT INTO long_history SELECT {second} + window AS due, query, joinGet('totals_{now}', 'upto', query)
FROM queries WHERE window > 60 AND (due + 1) % refresh = 0 SETTINGS min_insert_block_size_bytes = 4000000;

INSERT INTO expired
SELECT query, upto FROM short_history WHERE due = {second} + 1 UNION ALL SELECT query, upto FROM long_history WHERE due = {second} + 1;
