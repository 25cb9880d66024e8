#!/usr/bin/env python3
"""Draws p99 against the link's width: plot.py < ROWS > plot.svg

ROWS is what sweep.sh prints. Each run is a dot, and the lines join the medians."""
import csv
import math
import statistics
import sys

LEFT, RIGHT, TOP, BOTTOM = 70, 520, 70, 300
LOWEST, HIGHEST = 500, 8000  # ms; a run that is slower, or has incomplete windows at p99, is drawn at the top
COLOURS = {"0": "#222222", "0.001": "#0072b2", "0.01": "#009e73", "0.05": "#d55e00"}

runs = list(csv.DictReader(sys.stdin, ["bound", "mbit", "seed", "p50_ms", "p99_ms", "complete", "wrong", "frames_mbit"]))
widths = sorted({float(run["mbit"]) for run in runs})


def x(mbit):
    return LEFT + (RIGHT - LEFT) * math.log(mbit / widths[0]) / math.log(widths[-1] / widths[0])


def y(ms):
    return BOTTOM - (BOTTOM - TOP) * math.log(min(ms, HIGHEST) / LOWEST) / math.log(HIGHEST / LOWEST)


def text(at_x, at_y, words, anchor="middle", colour="#444444"):
    print(f'<text x="{at_x:.0f}" y="{at_y:.0f}" text-anchor="{anchor}" fill="{colour}">{words}</text>')


print('<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 660 350" font-family="sans-serif" font-size="13">')
print('<rect width="660" height="350" fill="white"/>')
text(LEFT, 22, "p99 from a window's end to its answer", "start")
text(LEFT, 40, "A city at a tenth of the size: 40 stations, 600,000 readings a second, 50 queries", "start")
for ms in (500, 1000, 2000, 4000, HIGHEST):
    print(f'<path d="M{LEFT} {y(ms):.0f}H{RIGHT}" stroke="#dddddd"/>')
    text(LEFT - 10, y(ms) + 4, "fails" if ms == HIGHEST else f"{ms / 1000:g} s", "end")
for mbit in widths:
    text(x(mbit), BOTTOM + 20, f"{mbit:g}")
text((LEFT + RIGHT) / 2, BOTTOM + 40, "width of the link, Mbit/s")
for row, (bound, colour) in enumerate(COLOURS.items()):
    points = sorted((x(float(run["mbit"])), y(HIGHEST if run["p99_ms"] == "null" else float(run["p99_ms"]))) for run in runs if run["bound"] == bound)
    medians = [(x(mbit), statistics.median(b for a, b in points if a == x(mbit))) for mbit in widths]
    print(f'<polyline points="{" ".join(f"{a:.0f},{b:.0f}" for a, b in medians)}" fill="none" stroke="{colour}" stroke-width="2"/>')
    for a, b in points:
        print(f'<circle cx="{a:.0f}" cy="{b:.0f}" r="3.5" fill="{colour}"/>')
    text(RIGHT + 25, TOP + 20 * row + 4, "exact" if bound == "0" else f"bound {bound}", "start", colour)
print("</svg>")
