// A chart of history: lines with their bands, and a key that gives the figures under the cursor.

import { AXIS, attach, seriesOf, size } from "../chart.js";
import { h, show } from "../dom.js";
import { band, isWhole } from "../format.js";
import { zone } from "../state.js";
import { dateOf, dayName, minuteOf } from "../time.js";

// plot returns a block's body, and a function that draws in it once it is on the page.
// A line is {label, colour, dashed, figures}, and `limit` is the height of a rule, if there is one.
// A figure that is of only part of its time is a ring, and no part of its line.
export function plot(times, lines, unitName, limit) {
  const element = h("div.plot", { role: "img", ariaLabel: "Chart. Arrow keys read its figures." });
  const key = h("div.plot-key");
  const showKey = (i) => show(key,
    h("p.hint", i == null ? "Point at the chart for its figures. Drag across it to zoom in, and double-click to zoom out." : `${dayName(dateOf(times[i]))}, ${minuteOf(times[i])}`),
    lines.map(({ label, colour, dashed, figures }) => h("p",
      h("i", { style: { borderTop: `3px ${dashed ? "dotted" : "solid"} ${colour}` } }), h("span", label),
      i != null && (figures[i] ? [h("b", figures[i].standstill ? "Standstill" : `${figures[i].value.toFixed(1)} ${unitName}`), h("small", band(figures[i]))] : h("small", "no figure")))));
  const label = (time) => (minuteOf(time) === "00:00" ? dayName(dateOf(time)) : minuteOf(time));
  const rule = limit ? [{ stroke: AXIS.stroke, width: 1, dash: [5, 4], points: { show: false } }] : [];
  const rings = lines.map(({ colour }) => ({ stroke: colour, paths: () => null, points: { show: true, size: 6, fill: "white" } }));
  const column = (figures, field, whole) => times.map((_, i) => (figures[i] && isWhole(figures[i]) === whole ? figures[i][field] : null));
  const draw = () => {
    const chart = new uPlot({
      ...size(element),
      ms: 1,
      tzDate: (time) => uPlot.tzDate(new Date(time), zone.value),
      padding: [10, 30, 0, 0],
      legend: { show: false },
      cursor: { y: false, points: { show: false } },
      scales: { y: { range: (_, low, high) => [Math.max(0, 5 * Math.floor((low ?? 0) / 5 - 0.3)), 5 * Math.ceil((high ?? 50) / 5 + 0.3)] } },
      axes: [
        { ...AXIS, size: 26, space: 76, values: (_, ticks) => ticks.map(label) },
        { ...AXIS, size: 60, values: (_, ticks) => ticks.map((v, i) => (i === ticks.length - 1 ? `${v} ${unitName}` : v)) },
      ],
      series: [{}, ...lines.flatMap(({ colour, dashed }) => seriesOf(colour, dashed ? [3, 2] : undefined)), ...rings, ...rule],
      bands: lines.map(({ colour }, i) => ({ series: [3 * i + 2, 3 * i + 3], fill: `${colour}30` })),
      hooks: { setCursor: [({ cursor }) => showKey(cursor.idx)] },
    }, [
      times,
      ...lines.flatMap(({ figures }) => ["value", "high", "low"].map((field) => column(figures, field, true))),
      ...lines.map(({ figures }) => column(figures, "value", false)),
      ...rule.map(() => times.map(() => limit)),
    ], element);
    attach(chart, element);
    return chart;
  };
  showKey();
  return { body: [element, key], draw };
}
