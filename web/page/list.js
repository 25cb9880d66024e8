// The search, and the list of queries: each with its newest answer, or in the History tab with a box to tick.

import { $, h, narrow, show } from "./dom.js";
import { found, inView, listed, matchesByID, newestOf, showsMap } from "./finder.js";
import { capital, counted, evidenceOf, figureOf, formatInt, isThin, jamOf, lateness, marksOf, measureName, nameOf, namesakes, numberless, terms } from "./format.js";
import { shownID } from "./ids.js";
import { extentOf, reveal } from "./map.js";
import { choose, chosenID, chosenQuery, measure, reachable, search, status, studied, study, ticked, unit, view, watch } from "./state.js";

const MAX_LISTED = 100;
const MAX_TICKED = 200;

export function startList(map) {
  $("search").oninput = ({ target }) => search.set(target.value.trim());
  $("queries").onkeydown = moveFocus;
  document.addEventListener("keydown", (event) => {
    if (event.key !== "/" || event.target.matches("input, select")) return;
    event.preventDefault();
    $("search").select();
  });
  let first = true; // the page opens on some query, so that it has a chart
  watch([inView], () => {
    if (first && !chosenID.value && inView.value.queries.length > 0) chosenID.set(inView.value.queries[0].id);
    first &&= !chosenID.value;
  });
  watch([inView, found, search, view, chosenID, chosenQuery, ticked, measure, unit, status, reachable], () => {
    showList(map);
    if (entered !== found.value.words) return;
    if (entered && entered === search.value) $("query-list").querySelector(".item")?.click();
    entered = undefined;
  });
}

let entered; // the search for which Enter was pressed, until its matches have come

// The list is one stop for the Tab key, and the arrow keys move within it. Enter in the search chooses the first match.
function moveFocus(event) {
  const stops = [$("search"), ...$("query-list").querySelectorAll(event.target.matches(".tick") ? ".tick" : ".item")];
  const { key, target } = event;
  if (key === "Enter" && target === $("search")) {
    entered = search.value;
    found.set(found.value);
  }
  const step = { ArrowDown: 1, ArrowUp: -1 }[key];
  const next = step ? stops[stops.indexOf(target) + step] : /^Arrow(Left|Right)$/.test(key) && target.closest("li")?.querySelector("button:not(:focus)");
  if (!next) return;
  event.preventDefault();
  next.focus();
}

function showList(map) {
  const source = listed();
  const { best, total, words } = source;
  const current = (words ?? "") === search.value;
  if (!reachable.value && !current) {
    show($("list-head"), h("h2", "Unknown"));
    return show($("query-list"), h("li.hint", "Nothing can be found until Gridline answers again."));
  }
  const jammed = (query) => Boolean(view.value !== "history" && newestOf(query, source)?.verdict.jam);
  const queries = search.value ? source.queries : source.queries.toSorted((a, b) => jammed(b) - jammed(a));
  const isShared = namesakes(queries.map(nameOf));
  const [looksBack, others] = [view.value === "history", new Set(queries).difference(new Set(best))];
  const [first, rest] = best.length > 0 ? [best, [...others]] : [queries, []];
  // The best matches are loaded first, so there may be more of them only if nothing else was loaded.
  const count = best.length === 0 ? formatInt(total) : formatInt(best.length) + (others.size === 0 && total > best.length ? " or more" : "");
  const showAll = () => {
    ticked.set(first);
    if (first.length > 8 && !["change", "map"].includes(study.value.show)) study.set({ ...study.value, show: "table" });
  };
  show($("list-head"),
    h("h2", !reachable.value ? "Out of date" : !current ? "Searching…" : search.value ? `${count} found` : `${counted(total, "place")}${looksBack ? "" : " in view"}`),
    looksBack && search.value && first.length > 1 && first.length <= MAX_TICKED && h("button.quiet", { id: "tick-all", onclick: showAll }, `Select all ${first.length}`),
    !looksBack && search.value && first.length > 0 && h("button.quiet", { onclick: () => map.fitBounds(extentOf(...first).pad(0.1), { maxZoom: 17 }) }, "Zoom to these"));
  const rows = (some, offset) => some.slice(0, Math.max(0, MAX_LISTED - offset)).map((query, i) => row(map, query, newestOf(query, source), i + offset > 0 ? -1 : 0, isShared(nameOf(query))));
  const nothing = status.value.queries === 0 ? `Nothing is watched yet. Draw an area or a road${looksBack ? " in the Live tab" : ""}, or watch every street with the command “gridline query add-streets”.`
    : search.value ? current && "Nothing has that name." : !looksBack && "Nothing is watched in this part of the map.";
  show($("query-list"),
    rows(first, 0),
    rest.length > 0 && first.length < MAX_LISTED && [h("li", h("h2", "Other matches")), rows(rest, first.length)],
    total > MAX_LISTED && h("li.hint", `… and ${formatInt(total - MAX_LISTED)} more. Find them by name.`),
    total === 0 && h("li.hint", nothing || "Loading…"));
}

function row(map, query, answer, tabIndex, nameIsShared) {
  const looksBack = view.value === "history";
  const selected = looksBack ? studied().some(({ id }) => id === query.id) : query.id === chosenID.value;
  const tick = () => ticked.set(selected ? studied().filter(({ id }) => id !== query.id) : [...studied(), query]);
  const onclick = () => {
    choose(query);
    if (showsMap()) reveal(map, extentOf(query));
    if (looksBack && study.value.show === "ranking") study.set({ ...study.value, show: "time" });
    if (narrow.matches) $(looksBack ? "history" : "stage").scrollIntoView({ behavior: "smooth" });
  };
  const [figure, caption, marks] = looksBack ? [h("span")] : headline(query, answer);
  return h("li",
    looksBack && h("button.tick", { role: "checkbox", ariaChecked: selected, ariaLabel: `Add ${nameOf(query)}`, tabIndex: -1, onclick: tick }),
    h("button.item", { ariaPressed: selected, tabIndex, onclick }, h("b", nameOf(query)), figure,
      h("small.clipped", (nameIsShared || matchesByID(query)) && `${shownID(query.id)} · `, capital(terms(query))), h("small.number", caption),
      marks?.length > 0 && h("small.wide.warn", capital(marks.join(", ")))));
}

// The headline is a jam, or else the map's figure if the query has it. A caption and marks go under it.
function headline(query, answer) {
  if (!answer) return [h("span.state", "Waiting")];
  const [kind, jam] = [numberless(query, answer), jamOf(answer.verdict, answer)];
  const marks = marksOf({ ...evidenceOf(query, answer), thin: false });
  const captionOf = (words) => [words, ...lateness(answer)].join(", ");
  if (jam) return [h("span.state.bad", jam), captionOf(counted(answer.count, "reading")), marks];
  if (kind) return [h(`span.state.${kind.tone}`, kind.title), undefined, answer.count > 0 && marks];
  const shown = figureOf(query, answer, measure.value) ? measure.value : answer.values[0].quantile;
  return [
    h("span.number", h(isThin(answer) ? "span.faint" : "b", figureOf(query, answer, shown).value.toFixed(1)), h("small", ` ${unit.value}`)),
    captionOf(isThin(answer) ? `only ${counted(answer.count, "reading")}` : measureName(shown).replace(" percentile", "")), marks,
  ];
}
