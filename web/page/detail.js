// The panel under the map: the chosen query's answers, as figures and as a chart.

import { change, getLatest, subscribe, pathOfShown } from "./api.js";
import { Chart, lineColour } from "./chart.js";
import { download, rowOf } from "./csv.js";
import { $, attempt, h, show } from "./dom.js";
import { found, inView, newestOf, overdue, reload } from "./finder.js";
import { ONE_VEHICLE, ROUNDING, SAMPLING, THIN, band, capital, counted, describePace, describeUsage, doubtsOf, figureOf, fitsOneVehicle, graceSpan, isMixed, isStandstill, isThin, measureName, nameOf, numberless, samplingOf, span, standingShare, terms, unitOf, wayOf } from "./format.js";
import { askHistory } from "./history/request.js";
import { isSame, shownID, splitID } from "./ids.js";
import { alerts, choose, chosen, chosenID, chosenQuery, signal, now, reachable, status, unit, usage, view, watch, zone } from "./state.js";
import { timeOfDay } from "./time.js";

// Gateways keep five minutes of answers. Asking for a little less avoids a gap at the start.
const KEPT_MS = 285_000;
const MAX_ANSWERS = 300;
const EARLIER_WINDOWS = 12;

export function startDetail(city) {
  const answers = signal([]);
  const pointedAt = signal(); // an answer, while the pointer is over the chart
  let query, chart, stop;

  watch([chosenID, chosenQuery], () => {
    const gone = chosenID.value && chosenQuery.value === null;
    $("nothing-chosen").textContent = gone ? `“${shownID(chosenID.value)}” is not being watched. If it is added again, its speeds appear here.`
      : "Click a street or an area on the map, or find one by name, to see its speeds here.";
    if (isSame(chosen(), query) && chosen()?.name === query?.name && chosen()?.limit_mps === query?.limit_mps) return;
    stop?.();
    chart?.destroy();
    const kept = seriesOf(query) === seriesOf(chosen()) ? answers.value : [];
    [query, chart] = [chosen()];
    [$("chosen").hidden, $("nothing-chosen").hidden] = [!query, Boolean(query)];
    $("readout").style.minHeight = "";
    answers.set(kept);
    pointedAt.set(undefined);
    if (!query) return;
    $("add-alert").hidden = Boolean(query.mixed_with);
    $("edit-query").hidden = $("remove-query").hidden = Boolean(query.segment); // Its name and limit are its map's.
    chart = new Chart($("chart"), query, (answer) => pointedAt.set(answer));
    const after = Math.floor(now()) - (query.grace_ms ?? 0) - KEPT_MS;
    stop = subscribe(query, Math.max(after, kept.at(-1)?.end_ms ?? 0), (answer) => answers.set([...answers.value.slice(1 - MAX_ANSWERS), answer]));
    if (kept.length > 0) return;
    const asked = query;
    earlier(query, after, city).then((older) => asked === query && answers.set([...older, ...answers.value]));
  });
  watch([answers, unit, zone, alerts, status, reachable], () => chart?.show(answers.value, alerts.value.filter((alert) => watches(alert, query))));
  watch([answers, unit, zone, pointedAt, reachable, usage, view, inView, found], () => {
    if (!query) return;
    showFigures(query, pointedAt.value, answers.value.at(-1));
    $("readout").style.minHeight = `${$("readout").clientHeight}px`; // It grows for its sentences, but the map must not jump as they come and go.
  });

  $("look-back").onclick = () => (choose(query), view.set("history"));
  $("download").onclick = () => attempt(() => download(nameOf(query), answers.value.map((answer) => rowOf(query, answer, measuresOf(query)))));
  $("remove-query").onclick = () => attempt(() => remove(query));
}

// watches reports whether a rule names a place, or all of its network.
const watches = (alert, { id, segment }) => alert.query === splitID(id).query && !alert.selector && (alert.segments?.includes(segment) ?? true);

// seriesOf is the same before and after a change that leaves a query's figures as they were, such as a new name or limit.
const seriesOf = (query) => query && String([query.id, query.first_generation, query.window_s, query.refresh_s, query.grace_ms, query.min_count, query.quantiles]);

// earlier returns answers up to a time, for a query that refreshes so seldom that a gateway has few or none of them.
// They are its newest answer and, if its windows are whole bins, earlier windows from history.
async function earlier(query, until, { history_bin_s }) {
  if (1000 * query.refresh_s < KEPT_MS) return [];
  const [refresh, window] = [1000 * query.refresh_s, 1000 * query.window_s];
  const inBins = query.window_s % history_bin_s === 0 && query.refresh_s % history_bin_s === 0;
  const ends = Array.from({ length: inBins ? EARLIER_WINDOWS : 0 }, (_, i) => refresh * (Math.floor(until / refresh) - i));
  const replies = await Promise.allSettled([
    ...ends.map(async (end) => (await askHistory([query], { from_ms: end - window, to_ms: end, partial: false }))[0][0]),
    getLatest(query.id).then((answer) => answer.generation === query.generation && answer),
  ]);
  const known = replies.map(({ value }) => value).filter((answer) => answer?.end_ms <= until && answer.status !== "incomplete");
  return [...new Map(known.map((answer) => [answer.end_ms, answer])).values()].sort((a, b) => a.end_ms - b.end_ms);
}

const measuresOf = (query) => [...query.quantiles, "mean", ...(query.limit_mps ? ["over"] : [])];

function showFigures(query, pointedAt, newest) {
  const used = usage.value && (view.value === "cluster" ? describeUsage(usage.value) : usage.value.service === "suspended" && "paused, because the servers are full");
  $("chosen-name").textContent = nameOf(query);
  $("chosen-terms").textContent = [capital(terms(query)), wayOf(query), `last ${span(query.window_s)}`, query.refresh_s > 1 && `updated every ${span(query.refresh_s)}`,
    query.grace_ms > 1000 && `waits ${graceSpan(query.grace_ms)} for late readings`, used].filter(Boolean).join(" · ");
  const answer = pointedAt ?? newest;
  if (!answer) return show($("readout"), h("p.state", "Waiting for the first figures"), query.first_end_ms > now() && h("p.hint", `They are due at ${timeOfDay(query.first_end_ms)}.`));
  if (!pointedAt && overdue(query, answer)) {
    return show($("readout"), h("p.state.warn", "Waiting for data"), h("p.hint", `The last figures were for ${timeOfDay(answer.end_ms)}.`));
  }
  const verdict = pointedAt ? undefined : (newestOf(query, inView.value) ?? newestOf(query, found.value))?.verdict; // a stream has none
  const judged = { ...answer, verdict };
  const kind = numberless(query, judged);
  const past = (answer !== newest || overdue(query, answer)) && h("p.state.warn", `Not now, but at ${timeOfDay(answer.end_ms)}`);
  const warnings = [
    query.mixed_with && `This road cannot be told apart from ${query.mixed_with}, so the figures are of both.`,
    !query.mixed_with && isMixed(answer) && "This road cannot be told apart from another: most of these readings fit both.",
    ...(answer.count > 0 ? doubtsOf(answer) : []),
  ];
  show($("readout"), past, warnings.filter(Boolean).map((words) => h("p.hint.warn", words)),
    verdict?.jam && !kind && h("p.hint.bad", `A jam. ${describePace(query, verdict)}.`),
    kind && [h(`h3.${kind.tone}`, kind.title), h("p.hint", `At ${timeOfDay(answer.end_ms)}. ${kind.why(answer)}`)],
    answer.status === "ok" && [
      query.quantiles.map((quantile, i) => figure(query, answer, quantile, lineColour(i))).reverse(),
      figure(query, answer, "over"),
      h("p.hint", `Mean${query.weight === "distance" ? " by distance" : ""} ${figureOf(query, answer, "mean").value.toFixed(1)} ${unit.value}`, !kind && answer.standing >= 0.01 && ` · ${standingShare(answer)} standing`,
        ` · ${counted(answer.count, "reading")} to ${timeOfDay(answer.end_ms)}`, answer.vehicles > 0 && `, from about ${counted(answer.vehicles, "vehicle")}`),
    ],
    query.weight === "distance" && verdict?.traffic === "moving" && !verdict.jam && h("p.hint", `${describePace(query, verdict)}.`),
    isThin(judged) && !kind && h("p.hint", THIN),
    (verdict?.jam || isStandstill(judged)) && fitsOneVehicle(answer) && h("p.hint", ONE_VEHICLE),
    answer.final === false && h("p.hint", `Late readings can still add to what had arrived by ${timeOfDay(answer.cutoff_ms)}.`));
}

function figure(query, answer, measure, borderColor = "transparent") {
  const shown = figureOf(query, answer, measure);
  return shown && h("div.value", { style: { borderColor } },
    h("p", measure === "over" ? "Above the limit" : capital(measureName(measure))),
    h("span", h("b", shown.value.toFixed(1)), ` ${unitOf(measure)}`),
    h("small", { title: ROUNDING }, band({ low: shown.low, high: shown.high })),
    shown.sampling && h("small", { title: SAMPLING }, samplingOf(shown)));
}

async function remove(query) {
  const rules = alerts.value.filter((alert) => alert.query === query.id).length;
  const warning = [
    `Stop watching “${nameOf(query)}”? Its figures will stop for everyone who uses them, and its history will leave this page.`,
    rules > 0 && `Its ${counted(rules, "alert")} will have no data.`,
    "To change its name or limit, use “Edit” instead.",
  ];
  if (!confirm(warning.filter(Boolean).join(" "))) return;
  await change("DELETE", pathOfShown(query));
  choose(undefined);
  reload();
}
