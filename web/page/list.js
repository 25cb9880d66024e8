// The list of queries, each with its newest answer.

import { subscribe } from "./api.js";
import { $, h, show } from "./dom.js";
import { extentOf, reveal } from "./map.js";
import { chosenID, signal, listed, now, queries, status, unit, watch } from "./state.js";
import { capital, numberless, observedShare, percentile, poorlyObserved, speed, terms, formatInt } from "./format.js";

// A city may have thousands of queries. Only so many are listed, drawn and subscribed to at a time.
const MAX_LISTED = 100;

// overdue reports whether an answer should by now have been followed by another, or by a gap.
// While data is missing, each window comes only when its patience has run out.
export function overdue(query, answer) {
  const patience = query.patience_s ?? 5;
  const wait = { incomplete: patience, gap: patience + 8 }[answer.status] ?? 0;
  return now() - answer.end_ms > 1000 * (query.refresh_s + wait + 2);
}

export function startList(map) {
  const newest = signal(new Map());
  let [matches, stop] = [0, () => {}];
  const filter = () => {
    const found = queries.value.filter(({ id, name = "" }) => `${id} ${name}`.toLowerCase().includes($("search").value.toLowerCase()));
    const first = found.slice(0, MAX_LISTED);
    matches = found.length;
    if (first.map(identity).join() !== listed.value.map(identity).join()) listed.set(first);
  };
  $("search").oninput = filter;
  watch([queries], filter);
  watch([listed], () => {
    stop();
    const after = new Map(listed.value.map((query) => [query.id, Math.floor(now()) - 1000 * (query.refresh_s + 5)]));
    newest.set(new Map([...newest.value].filter(([id]) => after.has(id))));
    stop = subscribe(after, (answer) => newest.set(newest.value.set(answer.query, answer)));
  });
  watch([listed, queries, newest, chosenID, unit, status], () => {
    $("query-count").textContent = `· ${formatInt(queries.value.length)}`;
    $("search").hidden = queries.value.length < 10 && !$("search").value;
    show($("query-list"),
      listed.value.map((query) => h("li", item(map, query, newest.value.get(query.id)))),
      matches > MAX_LISTED && h("li.hint", `… and ${formatInt(matches - MAX_LISTED)} more. Find them by name.`),
      matches === 0 && h("li.hint", status.value.queries === 0 ? "There are none yet. Draw an area or a road." : $("search").value ? "No query has that name." : "Loading…"));
  });
}

export const identity = (query) => query && `${query.created_ms} ${query.id}`;

function item(map, query, answer) {
  const choose = () => {
    chosenID.set(query.id);
    reveal(map, extentOf(query));
  };
  const [figure, caption] = headline(query, answer);
  return h("button.item", { ariaPressed: query.id === chosenID.value, onclick: choose },
    h("b.clipped", { title: query.id }, query.name ?? query.id), figure,
    h("small.clipped", capital(terms(query))), h("small.number", caption));
}

// The headline is the percentile that traffic engineers use most, if the query has it.
function headline(query, answer) {
  if (!answer || overdue(query, answer)) return [h("span.state", "Waiting")];
  const kind = numberless(answer);
  if (kind) return [h(`span.state.${kind.tone}`, kind.title)];
  const value = answer.values.find(({ quantile }) => quantile === 0.85) ?? answer.values[0];
  const caption = percentile(value.quantile).replace(" percentile", "") + (poorlyObserved(answer) ? ` · ${observedShare(answer)}` : "");
  return [h("span.number", h("b", speed(value.speed_mps)), h("small", ` ${unit.value}`)), caption];
}
