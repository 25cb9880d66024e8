"""Draws docs/plan.png from results.csv. It needs matplotlib."""
import csv
import pathlib
import statistics

import matplotlib.pyplot as plt

here = pathlib.Path(__file__).parent
with open(here / "results.csv") as f:
    runs = [r for r in csv.DictReader(f) if r["machine"] == "quiet"]

PANELS = {
    "allowance: the part of each bound that stations may spend": {
        "0": "40-fractions", "0.1": "40-allowance=0.1", "0.5": "40-full", "1": "40-allowance=1"},
    "every query's epsilon, with an allowance of 0.5": {e: f"40-epsilon={e}" for e in ("0", "0.001", "0.01", "0.05")},
}
figure, panels = plt.subplots(1, 2, figsize=(10, 3.8), sharey=True, layout="constrained")
for panel, (title, names) in zip(panels, PANELS.items()):
    for column, label, colour in ("p99_ms", "p99", "C3"), ("p50_ms", "p50", "C0"):
        values = [[float(r[column]) for r in runs if r["name"] == name] for name in names.values()]
        panel.plot(list(names), [statistics.median(v) for v in values], color=colour, label=f"{label}: runs, and their median")
        for x, v in zip(names, values):
            panel.plot([x] * len(v), v, "o", color=colour, alpha=0.6)
    panel.axhline(500, color="grey", linestyle=":", label="the grace")
    panel.set(xlabel=title, ylim=(0, 1050))
    panel.spines[["top", "right"]].set_visible(False)
panels[0].set_ylabel("window's end to answer, ms")
panels[0].legend(loc="lower left", frameon=False)
figure.suptitle("The stadium on 40 Mbit/s uplinks: once cells are lent, allowing error buys no time")
figure.savefig(here / "../../docs/plan.png", dpi=110)
