"""Writes two readings as common programs do. It needs pyarrow, pandas and DuckDB."""

import shutil
from decimal import Decimal

import duckdb
import pandas as pd
import pyarrow as pa
import pyarrow.parquet as pq

frame = pd.DataFrame(
    {
        "vehicle": [20000000, 7],
        "time": pd.to_datetime(["2027-01-04 14:00:01.250", "2027-01-04 14:00:02.000"], utc=True),
        "lon": [5.102, -5.5],
        "lat": [52.11, 52.0],
        "speed_mps": [11.0, 0.0],
        "heading_deg": [90.0, None],
        "class": ["bus", "car"],
    }
)
table = pa.Table.from_pandas(frame).replace_schema_metadata()
pq.write_table(table, "spark.parquet", use_deprecated_int96_timestamps=True, store_schema=False)
frame.astype({"vehicle": float, "class": "category"}).to_parquet("pandas-float-ids.parquet")
frame.assign(time=frame.time.dt.tz_convert("America/Chicago").dt.tz_localize(None)).to_parquet("chicago.parquet")
shutil.rmtree("partitioned", ignore_errors=True)
frame.to_parquet("partitioned", partition_cols=["class"], basename_template="part-{i}.parquet")
open("partitioned/_SUCCESS", "w").close()
for name in ("vehicle", "lon", "lat", "speed_mps"):
    values = pa.array([Decimal(str(v)) for v in frame[name]], pa.decimal128(38, 9))
    table = table.set_column(table.column_names.index(name), name, values)
pq.write_table(table, "decimals.parquet", store_schema=False)
duckdb.sql(
    """COPY (SELECT vehicle::UINTEGER AS vehicle, time::VARCHAR AS time, lon::DECIMAL(9, 6) AS lon, lat::DECIMAL(18, 7) AS lat,
    speed_mps::UTINYINT AS speed_mps, heading_deg::SMALLINT AS heading_deg, class FROM frame) TO 'duckdb.parquet'"""
)
