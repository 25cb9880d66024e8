// What the map's colours stand for, and its legend.

import { every } from "./api.js";
import { $, h, show } from "./dom.js";
import { found, inView, narrowed, newestOf, showsMap } from "./finder.js";
import { STANDSTILL, asSaved, capital, classesOf, figureOf, formatInt, fromMPS, isStandstill, measureName, supportsClaim, vehicleNames } from "./format.js";
import { askHistory } from "./history/request.js";
import { historyKey } from "./ids.js";
import { INK, isRoad } from "./map.js";
import { chosen, chosenQuery, colouring, measure, now, pickedColouring, search, signal, status, study, unit, vehicles, vehiclesOfAddress, view, watch, zone } from "./state.js";
import { WEEKDAYS, addDays, codeOf, hourOf, startOf, today, weekdayOf } from "./time.js";

// From slow to fast. Red against blue can be told apart with any kind of colour vision.
export const SPEED_COLOURS = ["#c22f2a", "#ec7143", "#f2b43c", "#a9c75a", "#3fae97", "#3a88c4", "#3a4ba3"];
export const SPEED_BREAKS = { "km/h": [10, 20, 30, 40, 60, 80], mph: [5, 10, 20, 25, 35, 50] };
const RATIO_COLOURS = ["#c22f2a", "#ec7143", "#f2b43c", "#3fae97", "#3a78c9", "#6a35ad"];
const NO_LIMIT = "#7fa8d1";
export const NO_FIGURE = "#aab4bf";
export const MAP_MEASURES = ["0.85", "0.5", "mean"];
export const PAST_MEASURES = ["0.15", "0.5", "0.85", "0.95", "0.99", "mean"];

const GREY = "few or no readings, data missing, or another road mixed in";

const RETRY_MS = 10_000; // for a query without history, which may be being imported

const USUAL_WEEKS = 4;

// Answers from history, by a query's first generation, since its id may go to another:
// what is usual at this hour, and in the History tab those for its period, and the pairs of before and after that can be compared.
export const usual = signal(new Map());
export const past = signal({ answers: new Map(), compared: new Map() });

const looksBack = () => view.value === "history";

// mapMeasures are the figures that the map can show. History has any percentile, so there they include the chosen one.
export const mapMeasures = () => [...new Set([...MAP_MEASURES, ...PAST_MEASURES.filter((value) => looksBack() && value === study.value.measure)])];

export const showsCells = () => colouring.value === "cells" && !looksBack();

export function answerOf(query) {
  if (!looksBack()) return newestOf(query, (search.value ? found : inView).value);
  const { answers, compared } = past.value;
  return (colouring.value === "usual" && compared.get(historyKey(query))?.answer) || answers.get(historyKey(query));
}

// referenceOf is what a query's figure is compared with.
export function referenceOf(query) {
  const earlier = looksBack() ? past.value.compared.get(historyKey(query))?.before : usual.value.get(historyKey(query));
  if (colouring.value === "usual") return isStandstill(earlier) ? undefined : figureOf(query, earlier, measure.value);
  if (colouring.value !== "limit" || !query.limit_mps) return undefined;
  const [value, saved] = [fromMPS(query.limit_mps), fromMPS(asSaved(query.limit_mps))];
  return { value, low: Math.min(value, saved), high: Math.max(value, saved), observed: 1 };
}

// What is usual needs as much as one of its weeks, so there a lack of recording is no doubt.
const hasAWeek = ({ observed }) => USUAL_WEEKS * observed >= 0.999;
const supportsComparison = (reference) => (looksBack() ? supportsClaim(reference)
  : hasAWeek(reference) && supportsClaim({ ...reference, doubt: reference.doubt?.filter((reason) => reason !== "unobserved") }));

// sureRatio is a percentage of the reference: the one nearest to 100 that the two ranges allow. So a colour never overstates a difference.
function sureRatio(query, answer) {
  const [figure, reference] = [figureOf(query, answer, measure.value), referenceOf(query)];
  if (!figure || !reference || !supportsComparison(reference)) return undefined;
  return 100 * (figure.low > reference.high ? figure.low / reference.high : figure.high < reference.low ? figure.high / reference.low : 1);
}

function scales() {
  const speeds = { colours: SPEED_COLOURS, breaks: SPEED_BREAKS[unit.value], valueOf: (query, answer) => figureOf(query, answer, measure.value)?.value };
  const ratio = { colours: RATIO_COLOURS, sign: "%", valueOf: sureRatio };
  const noLimit = `no known limit, ${GREY}`;
  const hour = `${WEEKDAYS[weekdayOf(today())]}s at ${hourOf(now())}:00`;
  return {
    jams: {
      title: "Jams", colours: [STANDSTILL.colour, "#f2b43c", "#3fae97"], breaks: [40, 60], sign: "%",
      hint: "The mean speed by time, of the limit. Red is a jam, dashed if readings may be missing. Blue moves, and has no known limit.",
    },
    limit: {
      ...ratio, title: "Against the limit", breaks: [40, 60, 80, 100, 120], grey: noLimit, hint: "Of the posted limit. In blue and purple the readings are above it.",
    },
    usual: {
      ...ratio, breaks: [50, 70, 90, 110, 130], title: looksBack() ? "Against the period before" : "Against usual for this hour", grey: `no such history, ${GREY}`,
      hint: looksBack() ? "Of the speed before, if both periods have like days and hours." : `Of the speed on the last four ${hour}, as far as they were recorded.`,
    },
    over: {
      title: "Share above the limit", colours: ["#3fae97", "#a9c75a", "#f2b43c", "#ec7143", "#c22f2a"], breaks: [15, 30, 50, 70], sign: "%", grey: noLimit,
      valueOf: (query, answer) => figureOf(query, answer, "over")?.low, hint: "At least this share of the readings is above the limit. Black is a standstill.",
      standstill: INK, // since red is the fastest here
    },
    speed: { ...speeds, title: "Speed", hint: `In ${unit.value}.` },
    cells: { ...speeds, title: "Rough speed everywhere", hint: `Typical speed in ${unit.value}, with no guarantee. Pale grey has few readings.` },
  };
}

// palette returns a function that gives a query's colour.
export function palette() {
  const { colours, breaks, valueOf, standstill = STANDSTILL.colour } = scales()[colouring.value ?? "speed"];
  const colourOf = (value) => (value === undefined ? NO_FIGURE : colours[breaks.findLastIndex((limit) => value > limit) + 1]);
  return (query) => {
    const answer = answerOf(query);
    const { traffic, jam, share_of_limit } = answer?.verdict ?? {};
    if (jam && (colouring.value === "jams" || isStandstill(answer))) return standstill;
    if (traffic !== "moving") return NO_FIGURE;
    if (colouring.value !== "jams") return colourOf(valueOf(query, answer));
    return share_of_limit === undefined ? NO_LIMIT : colourOf(Math.max(100 * share_of_limit, breaks[0] + 1)); // only the verdict makes it red
  };
}

// isDoubtful reports whether a query is shown as a jam although readings may be missing.
export function isDoubtful(query) {
  const { jam, traffic } = answerOf(query)?.verdict ?? {};
  return Boolean(jam) && traffic === "unobserved";
}

const mayYetBeImported = (answer) => answer && !hasAWeek(answer);

export function startColours({ demo }) {
  $("colouring").onchange = ({ target }) => pickedColouring.set(target.value);
  watch([view, study], () => mapMeasures().includes(measure.value) || measure.set(MAP_MEASURES[0]));
  $("measure").onchange = ({ target }) => measure.set(target.value);
  // Until the user picks, the map shows jams. Without limits, as on bus routes, a period has none, and a few areas leave the map blank.
  const haveLimits = new Set(); // searches and vehicles; they are remembered, so that moving the map does not switch back and forth
  let hasRoads = false;
  watch([inView, found, search, vehicles, pickedColouring, view, study], () => {
    const [shown, which] = [narrowed(inView), search.value ? found.value.words : vehicles.value];
    if (2 * shown.filter(({ limit_mps }) => limit_mps).length > shown.length) haveLimits.add(which);
    hasRoads ||= shown.some(isRoad);
    const showsAFigure = looksBack() && study.value.measure; // that the user has chosen in the form
    const best = haveLimits.has(which) ? (showsAFigure ? "limit" : "jams") : status.value.queries < 20 && !hasRoads ? "cells" : looksBack() ? "speed" : "jams";
    const wanted = Object.hasOwn(scales(), pickedColouring.value) ? pickedColouring.value : best;
    if (colouring.value !== wanted) colouring.set(wanted);
    if (showsMap() && !vehiclesOfAddress.value && narrowed(inView).length === 0 && inView.value.queries.length > 0 && !search.value) vehicles.set(classesOf(inView.value.queries[0]));
  });
  watch([chosenQuery], () => chosen() && !vehiclesOfAddress.value && vehicles.set(classesOf(chosen())));
  watch([colouring, measure, unit, view, study, zone, search, inView, found, vehicles], () => showLegend(demo));
  let [hour, retriedAt] = ["", 0];
  every(500, async () => {
    if (colouring.value !== "usual" || looksBack()) return;
    const [date, start] = [today(), hourOf(now())];
    if (hour !== `${zone.value} ${date} ${start}`) usual.set(new Map());
    hour = `${zone.value} ${date} ${start}`;
    const retries = now() - retriedAt > RETRY_MS;
    const lacking = narrowed(inView).filter((query) => !usual.value.has(historyKey(query)) || (retries && mayYetBeImported(usual.value.get(historyKey(query)))));
    if (lacking.length === 0) return;
    retriedAt = now();
    const period = { from_ms: startOf(addDays(date, -7 * USUAL_WEEKS)), to_ms: startOf(date), days: codeOf(weekdayOf(date)), hours: `${start}-${start + 1}` };
    const answers = await askHistory(lacking, { ...period, quantiles: [0.5, 0.85] });
    lacking.forEach((query, i) => usual.value.set(historyKey(query), answers[i][0]));
    usual.set(usual.value);
  });
}

function showLegend(demo) {
  const all = scales();
  const { colours, breaks, sign = "", hint, grey = GREY } = all[colouring.value ?? "speed"];
  const classes = [...new Set(["", vehicles.value, ...[inView, found].flatMap(({ value }) => value.queries.map(classesOf))])].sort();
  show($("colouring"), Object.entries(all).map(([value, { title }]) => h("option", { value, disabled: value === "cells" && looksBack() }, title)));
  $("colouring").value = colouring.value === "cells" && looksBack() ? "speed" : colouring.value;
  show($("measure"), mapMeasures().map((value) => h("option", { value }, capital(measureName(value)))));
  Object.assign($("measure"), { value: measure.value, hidden: showsCells() || ["over", "jams"].includes(colouring.value) });
  const [sole, ...others] = new Set(narrowed(inView).map(classesOf));
  const shown = search.value ? (others.length === 0 && sole) || "" : vehicles.value;
  for (const select of [$("vehicles"), $("ranked-vehicles")]) {
    show(select, classes.map((value) => h("option", { value }, capital(vehicleNames(value)))));
    Object.assign(select, { value: shown, disabled: Boolean(search.value), onchange: () => vehicles.set(select.value) });
  }
  $("vehicles").hidden = classes.length === 1 || showsCells();
  const { queries, total } = (search.value ? found : inView).value;
  show($("key"),
    h("div.scale", colours.map((borderColor, i) => h("span", { style: { borderColor } }, i > 0 && h("i", breaks[i - 1] + sign)))),
    h("p.hint", looksBack() && colouring.value === "cells" ? all.speed.hint : hint, !showsCells() && ` Grey has ${grey}.`),
    demo && colouring.value === "usual" && h("p.hint", h("span.badge", "The history is made up")),
    total > queries.length && h("p.hint.warn", `Showing ${formatInt(queries.length)} of ${formatInt(total)}: the largest${search.value || looksBack() ? "" : ", and the worst jams"}. Zoom in for the rest.`));
}
