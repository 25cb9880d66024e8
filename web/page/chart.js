// The chart of one query: a line and a guaranteed band for each percentile.
// A window with no number breaks the lines, and is hatched and named. So is one that is in doubt, but it keeps its lines.

import { condition } from "./alerts.js";
import { h } from "./dom.js";
import { now, unit } from "./state.js";
import { fromMPS, isWhole, numberless } from "./format.js";
import { timeOfDay } from "./time.js";

export const LINE_COLOURS = ["#0f8f83", "#1f66b3", "#b0409b", "#9a6a12", "#5a8a1f", "#55606d", "#d1521b", "#6a4fc9"];
export const lineColour = (i) => LINE_COLOURS[i % LINE_COLOURS.length];

const FIELDS = ["speed_mps", "high_mps", "low_mps"];
const FONT = "11px Inter, system-ui, sans-serif";
const LINE_HEIGHT = 13;
const ALERT = "#c8321f";
const PARTIAL = { title: "Partly missing", colour: "#a08a5f" };

export const AXIS = { font: FONT, stroke: "#5d6b7a", ticks: { show: false }, grid: { stroke: "#edf0f4", width: 1 } };

export class Chart {
  answers = [];
  rules = [];

  // onPoint is told which answer the pointer is over, if any.
  constructor(element, query, onPoint) {
    this.query = query;
    this.lines = query.quantiles.map((_, i) => lineColour(i));
    this.plot = new uPlot({
      ...size(element),
      ms: 1,
      padding: [8, 26, 0, 0],
      legend: { show: false },
      cursor: { y: false, points: { show: false }, drag: { x: false } },
      scales: { x: { range: () => this.times() }, y: { range: (_, low, high) => this.speeds(low ?? 0, high ?? 50) } },
      axes: [
        { ...AXIS, size: 24, space: 90, values: (_, times) => times.map(timeOfDay) },
        { ...AXIS, size: 64, values: (_, speeds) => speeds.map((v, i) => (i === speeds.length - 1 ? `${v} ${unit.value}` : v)) },
      ],
      series: [{}, ...this.lines.flatMap((colour) => seriesOf(colour))],
      bands: this.lines.map((colour, i) => ({ series: [3 * i + 2, 3 * i + 3], fill: `${colour}38` })),
      hooks: {
        draw: [() => this.annotate()],
        setCursor: [({ cursor }) => onPoint(cursor.left >= 0 ? this.answerAt(this.plot.posToVal(cursor.left, "x")) : undefined)],
      },
    }, [[]], element);
    attach(this.plot, element);
    // Nothing else tells the chart that a finger has left it. After a tap the browser would also pretend that a mouse has come to stay.
    for (const type of ["touchend", "touchcancel"]) {
      this.plot.root.addEventListener(type, (event) => {
        if (event.cancelable) event.preventDefault();
        hideCursor(this.plot);
      });
    }
  }

  show(answers, rules) {
    Object.assign(this, { answers, rules: rules.filter((rule) => Number.isFinite(this.speedOf(rule))) });
    const column = (i, field) => answers.map(({ values }) => (values?.[i] ? fromMPS(values[i][field]) : null));
    this.plot.setData([answers.map(({ end_ms }) => end_ms), ...this.lines.flatMap((_, i) => FIELDS.map((field) => column(i, field)))]);
  }

  // speedOf is the speed beyond which a rule fires, or NaN if it has none.
  speedOf(rule) {
    return rule.below_mps ?? rule.above_mps ?? (rule.below_share_of_limit ?? rule.above_share_of_limit) * this.query.limit_mps;
  }

  destroy() {
    this.plot.destroy();
  }

  // The right edge follows the clock, not the answers, so that their absence shows.
  times() {
    const end = Math.max(Math.floor(now() / 1000) * 1000, this.answers.at(-1)?.end_ms ?? 0);
    const first = this.answers.find(({ status }) => status !== "gap") ?? this.answers[0];
    return [Math.min(end - Math.max(60, 5 * this.query.refresh_s) * 1000, first?.end_ms ?? end), end];
  }

  // The scale takes in the limit and the alerts' thresholds, and moves only in steps.
  speeds(low, high) {
    const step = 5;
    const thresholds = [this.query.limit_mps, ...this.rules.map((rule) => this.speedOf(rule))].filter(Boolean).map(fromMPS);
    const [least, most] = [Math.min(low, ...thresholds), Math.max(high, ...thresholds)];
    const margin = 1 + (most - least) / 10;
    return [Math.max(0, step * Math.floor((least - margin) / step)), step * Math.ceil((most + margin) / step)];
  }

  // timeRange is the times that an answer stands for on the chart.
  timeRange({ first_end_ms, end_ms }) {
    const half = 500 * this.query.refresh_s;
    return [(first_end_ms ?? end_ms) - half, end_ms + half];
  }

  answerAt(time) {
    return this.answers.find((answer) => this.timeRange(answer)[0] <= time && time < this.timeRange(answer)[1]);
  }

  // hatchedRanges joins the neighbouring answers that have the same caveat.
  hatchedRanges() {
    const ranges = [];
    const caveatOf = (answer) => numberless(this.query, answer) ?? (!isWhole(answer) && PARTIAL);
    for (const answer of this.answers.filter(caveatOf)) {
      const [[from, to], last] = [this.timeRange(answer), ranges.at(-1)];
      if (last?.kind === caveatOf(answer) && last.to >= from) last.to = to;
      else ranges.push({ kind: caveatOf(answer), from, to });
    }
    return ranges;
  }

  annotate() {
    const { ctx, bbox } = this.plot;
    ctx.save();
    ctx.beginPath();
    ctx.rect(bbox.left, bbox.top, bbox.width, bbox.height);
    ctx.clip();
    ctx.translate(bbox.left, bbox.top);
    ctx.scale(uPlot.pxRatio, uPlot.pxRatio);
    Object.assign(ctx, { font: `600 ${FONT}`, lineWidth: 1 });
    const [width, height] = [bbox.width / uPlot.pxRatio, bbox.height / uPlot.pxRatio];
    const labels = []; // the boxes of the words so far
    for (const { kind, from, to } of this.hatchedRanges()) {
      hatch(ctx, labels, kind, Math.max(0, this.plot.valToPos(from, "x")), this.plot.valToPos(to, "x"), height);
    }
    const yOf = (mps) => this.plot.valToPos(fromMPS(mps), "y");
    if (this.query.limit_mps) dash(ctx, labels, "Limit", AXIS.stroke, yOf(this.query.limit_mps), width);
    for (const rule of this.rules) dash(ctx, labels, `Alert: ${condition(rule)}`, ALERT, yOf(this.speedOf(rule)), width);
    ctx.restore();
  }
}

export const size = (element) => ({ width: element.clientWidth, height: element.clientHeight });

const hideCursor = (plot) => plot.setCursor({ left: -10, top: -10 });

// attach keeps a plot as large as its element, and lets a finger or the arrow keys move its cursor.
export function attach(plot, element) {
  const resizer = new ResizeObserver(() => element.clientWidth > 0 && plot.setSize(size(element)));
  resizer.observe(element);
  plot.hooks.destroy = [() => resizer.disconnect()];
  element.tabIndex = 0;
  element.onblur = () => hideCursor(plot);
  const follow = ({ touches }) => plot.setCursor({ left: touches[0].clientX - plot.over.getBoundingClientRect().left, top: 0 });
  for (const type of ["touchstart", "touchmove"]) plot.root.addEventListener(type, follow, { passive: true });
  element.onkeydown = (event) => {
    const [step, times] = [{ ArrowLeft: -1, ArrowRight: 1, PageUp: -12, PageDown: 12 }[event.key], plot.data[0]];
    if (!step || times.length === 0) return;
    event.preventDefault();
    const next = plot.cursor.left >= 0 ? plot.cursor.idx + step : step > 0 ? 0 : Infinity;
    plot.setCursor({ left: Math.max(0, plot.valToPos(times[Math.max(0, Math.min(next, times.length - 1))], "x")), top: 0 });
  };
}

// seriesOf makes uPlot's series for a line and the two edges of its band.
export function seriesOf(colour, dash) {
  const edge = { stroke: "transparent", points: { show: false } };
  // An answer between two that have no number would otherwise be a line of no length.
  const alone = ({ data }, series) => [...data[series].keys()].filter((i) => data[series][i] != null && data[series][i - 1] == null && data[series][i + 1] == null);
  return [{ stroke: colour, dash, width: dash ? 1.25 : 1.75, points: { show: false, filter: alone, fill: colour } }, edge, edge];
}

function hatch(ctx, labels, { title, colour }, left, right, height) {
  const swatch = h("canvas", { width: 8, height: 8 }).getContext("2d");
  swatch.fillStyle = `${colour}1c`;
  swatch.fillRect(0, 0, 8, 8);
  swatch.strokeStyle = `${colour}55`;
  swatch.stroke(new Path2D("M0 8L8 0"));
  ctx.fillStyle = ctx.createPattern(swatch.canvas, "repeat");
  ctx.fillRect(left, 0, right - left, height);
  ctx.fillStyle = colour;
  ctx.fillRect(left, 0, right - left, 3);

  const length = ctx.measureText(title).width;
  const sideways = length + 8 > right - left;
  if (sideways && right - left < 14) return;
  const [x, y, across, down] = [(left + right) / 2, ...(sideways ? [length / 2 + 6, LINE_HEIGHT, length] : [16, length, LINE_HEIGHT])];
  labels.push(new DOMRect(x - across / 2, y - down / 2, across, down));
  ctx.save();
  ctx.translate(x, y);
  ctx.rotate(sideways ? -Math.PI / 2 : 0);
  Object.assign(ctx, { textAlign: "center", textBaseline: "middle" }).fillText(title, 0, 0);
  ctx.restore();
}

// dash draws a level line. Its words go at the first place along it, above or else below, where they cover no others.
function dash(ctx, labels, words, colour, y, width) {
  Object.assign(ctx, { strokeStyle: colour, fillStyle: colour, textAlign: "left", textBaseline: "bottom" });
  ctx.setLineDash([5, 4]);
  ctx.stroke(new Path2D(`M0 ${Math.round(y) + 0.5}H${width}`));
  const length = ctx.measureText(words).width;
  const lefts = [6, ...labels.map(({ right }) => right + 8).filter((left) => left + length < width).sort((a, b) => a - b)];
  const boxes = [y - 2 - LINE_HEIGHT, y + 2].flatMap((top) => lefts.map((left) => new DOMRect(left, top, length, LINE_HEIGHT)));
  const free = boxes.find((a) => a.top >= 0 && !labels.some((b) => a.left < b.right && b.left < a.right && a.top < b.bottom && b.top < a.bottom));
  if (!free) return;
  labels.push(free);
  ctx.fillText(words, free.left, free.bottom);
}
