// The panel under the map: the chosen query's answers, as figures and as a chart.

import { get, subscribe, pathOf, send } from "./api.js";
import { Chart, LINE_COLOURS } from "./chart.js";
import { $, attempt, h, show } from "./dom.js";
import { identity, overdue } from "./list.js";
import { alerts, chosen, chosenID, signal, loadQueries, now, queries, reachable, status, unit, watch } from "./state.js";
import { band, capital, counted, hundredths, numberless, observedShare, percentile, speed, terms, timeOfDay, usage } from "./format.js";

// Gateways keep five minutes of answers. Asking for a little less avoids a gap at the start.
const HISTORY_MS = 285_000;
const MAX_ANSWERS = 300;
// Mergers count each query this often.
const USAGE_MS = 4000;

export function startDetail() {
  const answers = signal([]);
  const pointedAt = signal(); // an answer, while the pointer is over the chart
  const used = signal(); // what the query takes at the mergers
  let query, chart, stop;
  const loadUsage = async (of = query) => {
    const shown = of && (await get(pathOf("queries", of.id) + "?usage=true").catch(() => undefined));
    if (of === query) used.set(shown?.usage);
  };
  setInterval(loadUsage, USAGE_MS);

  watch([chosenID, queries], () => {
    if (identity(chosen()) === identity(query)) return;
    stop?.();
    chart?.destroy();
    [query, chart] = [chosen()];
    [$("chosen").hidden, $("nothing-chosen").hidden] = [!query, Boolean(query)];
    answers.set([]);
    used.set(query?.usage);
    if (!query) return;
    loadUsage();
    chart = new Chart($("chart"), query, (answer) => pointedAt.set(answer));
    const after = new Map([[query.id, Math.floor(now()) - HISTORY_MS]]);
    stop = subscribe(after, (answer) => answers.set([...answers.value.slice(1 - MAX_ANSWERS), answer]));
  });
  watch([answers, unit, alerts, status], () => chart?.show(answers.value, alerts.value.filter((alert) => alert.query === query.id)));
  watch([answers, unit, pointedAt, reachable, used], () => query && showFigures(query, used.value, pointedAt.value, answers.value.at(-1)));

  $("download").onclick = () => attempt(() => download(query));
  $("remove-query").onclick = () => attempt(() => remove(query));
}

function showFigures(query, used, pointedAt, newest) {
  const precision = query.epsilon === 0 ? "exact" : `precision ± ${counted(hundredths(query.epsilon), "point")}`;
  $("chosen-name").textContent = query.id;
  $("chosen-terms").textContent = `${capital(terms(query))} · ${precision}` + (used ? ` · ${usage(used)}` : "");
  const answer = pointedAt ?? newest;
  if (!answer) return show($("readout"), h("p.state", "Waiting for the first answer"));
  if (!pointedAt && overdue(query, answer)) {
    return show($("readout"), h("p.state.warn", "Waiting for data"), h("p.hint", `The last answer was for ${timeOfDay(answer.end_ms)}.`));
  }
  const kind = numberless(answer);
  const note = answer.observed < 1 && h("p.hint", `This window was only ${observedShare(answer)}.`);
  if (kind) return show($("readout"), h(`h3.${kind.tone}`, kind.title), h("p.hint", `At ${timeOfDay(answer.end_ms)}. ${kind.why(answer)}`), note);
  show($("readout"), answer.values.map(figure).reverse(), h("p.hint", `${counted(answer.count, "reading")} to ${timeOfDay(answer.end_ms)}`), note);
}

function figure(value, i) {
  return h("div.value", { style: { borderColor: LINE_COLOURS[i] ?? "transparent" } },
    h("small", capital(percentile(value.quantile))),
    h("b", speed(value.speed_mps)), ` ${unit.value}`,
    h("small", { title: "The true value is always in this range, which is the band on the chart." }, band(value)));
}

async function download({ id }) {
  const response = await send("GET", `v1/export?${new URLSearchParams({ query: id })}`);
  const href = URL.createObjectURL(await response.blob());
  h("a", { href, download: `${id}.csv` }).click();
  setTimeout(() => URL.revokeObjectURL(href), 60_000);
}

async function remove({ id }) {
  if (!confirm(`Remove “${id}”? Its answers will stop for everyone who uses them.`)) return;
  await send("DELETE", pathOf("queries", id));
  await loadQueries();
}
