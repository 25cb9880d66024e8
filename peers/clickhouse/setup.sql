-- Run once. Names in braces are filled in by run.py.
SET max_threads = {threads}, max_insert_threads = {threads}, log_queries = 0, query_plan_join_swap_table = 0,
    enable_lazy_columns_replication = 0, short_circuit_function_evaluation = 'disable',
    min_insert_block_size_rows = 0, min_insert_block_size_bytes = 0;

CREATE TABLE inners ENGINE = Memory AS
SELECT * FROM file('{dir}/tiles.tsv', TSV, 'query UInt32, level UInt8, number UInt32');

CREATE TABLE terms ENGINE = Memory AS
SELECT * FROM file('{dir}/borders.tsv', TSV, 'query UInt32, cell UInt32, low UInt16, high UInt16, a Float64, b Float64, c Float64, sign Int32');

-- A row of these two tables is a great deal of work. Small blocks keep it in cache, and spread it over the threads.
SET max_block_size = {block};

CREATE TABLE shared ENGINE = Memory AS
SELECT number * 8 + level AS tile, range(toUInt32(bitShiftLeft(number, 2 * level)), toUInt32(bitShiftLeft(number + 1, 2 * level))) AS members
FROM (SELECT DISTINCT level, number FROM inners WHERE level > 0) ORDER BY cityHash64(tile);

CREATE TABLE queries ENGINE = Memory AS
SELECT query, window, refresh, quantiles, whole_cells, whole_tiles,
    t.1 AS cut_cells, t.2 AS lows, t.3 AS highs, t.4 AS slopes_x, t.5 AS slopes_y, t.6 AS offsets, t.7 AS signs
FROM file('{dir}/queries.tsv', TSV, 'query UInt32, window UInt16, refresh UInt16, epsilon Float64, quantiles Array(Float64)') AS q
LEFT JOIN (
    SELECT query, arraySort(groupArrayIf(number, level = 0)) AS whole_cells, groupArrayIf(number * 8 + level, level > 0) AS whole_tiles
    FROM inners GROUP BY query
) AS i USING query
LEFT JOIN (SELECT query, arraySort(groupArray((cell, low, high, a, b, c, sign))) AS t FROM terms GROUP BY query) AS b USING query
ORDER BY query;

SET max_block_size = 65536;

-- The newest second: the readings of each cell, and the counts by speed of each tile.
CREATE TABLE cells (cell UInt32, xs Array(UInt16), ys Array(UInt16), speeds Array(UInt16)) ENGINE = Join(ANY, LEFT, cell) SETTINGS persistent = 0;
CREATE TABLE tiles (tile UInt64, speeds Array(UInt16), counts Array(Int32)) ENGINE = Join(ANY, LEFT, tile) SETTINGS persistent = 0;

-- For each query and speed, how many readings so far were no faster, modulo 2^32. A window is
-- the difference of two such totals. Seconds write to these two tables in turn.
CREATE TABLE totals_0 (query UInt32, upto Array(UInt32)) ENGINE = Join(ANY, LEFT, query) SETTINGS persistent = 0;
CREATE TABLE totals_1 (query UInt32, upto Array(UInt32)) ENGINE = Join(ANY, LEFT, query) SETTINGS persistent = 0;

-- Totals wait in two rings until they are a window old, and then spend one second in expired.
CREATE TABLE short_history (due UInt32, query UInt32, upto Array(UInt32)) ENGINE = Memory SETTINGS min_rows_to_keep = {short_rows}, max_rows_to_keep = {short_rows};
CREATE TABLE long_history (due UInt32, query UInt32, upto Array(UInt32)) ENGINE = Memory SETTINGS min_rows_to_keep = {long_rows}, max_rows_to_keep = {long_rows};
CREATE TABLE expired (query UInt32, upto Array(UInt32)) ENGINE = Join(ANY, LEFT, query) SETTINGS persistent = 0;
