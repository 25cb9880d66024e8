"""Runs the example notebook on the demo."""

import subprocess
from pathlib import Path

import nbformat
import pandas as pd
from conftest import wait_until
from nbclient import NotebookClient

import gridline

CHECKS = """
assert len(quarters) == 14 * 96 and (quarters.status == "ok").all()
assert quarters.loc[change:, "count"].sum() == after["count"]
assert verdict == "slower"
assert len(route) > 5 and (route.status == "ok").all() and route.p15_kmh.le(route.p85_kmh).all()
assert len(live) == 4
"""


def test_the_notebook_finds_the_change_that_the_demo_made_up(program, tmp_path):
    # The demo and the notebook both count days back, so midnight must not fall between them.
    zone = "Europe/Helsinki"
    wait_until(lambda: pd.Timestamp.now(zone).strftime("%H:%M") < "23:58")
    today = pd.Timestamp.now(zone).normalize()
    oldest = today - pd.DateOffset(days=14)

    def has_history():
        assert demo.poll() is None
        try:
            with gridline.connect(dir=tmp_path / "gridline-data") as city:
                queries = city.queries()
                return queries and not (city.history(queries, oldest, today).status == "incomplete").any()
        except gridline.GridlineError:
            return False

    demo = subprocess.Popen([program, "demo"], cwd=tmp_path, stdout=subprocess.DEVNULL)
    try:
        wait_until(has_history)
        notebook = nbformat.read(Path(__file__).parents[1] / "examples/speed-studies.ipynb", as_version=4)
        notebook.cells.append(nbformat.v4.new_code_cell(CHECKS))
        NotebookClient(notebook, timeout=120, resources={"metadata": {"path": tmp_path}}).execute()
    finally:
        demo.terminate()
        demo.wait()
