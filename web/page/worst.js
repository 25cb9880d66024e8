// The worst jams in the whole city, or among the search's matches. The gateway ranks them, since the page has loaded only some places.

import { every, get, pathOf } from "./api.js";
import { $, attempt, h, narrow, show } from "./dom.js";
import { STANDSTILL, counted, lateness, percent, threshold } from "./format.js";
import { extentOf, reveal } from "./map.js";
import { choose, reachable, search, signal, unit, view, watch } from "./state.js";

const LISTED = 20;

export const worst = signal(); // with the search that it is for; null if it could not be loaded

export function startWorst(map) {
  const section = $("worst");
  section.open = (localStorage.getItem("worst") ?? (narrow.matches ? "closed" : "open")) === "open";
  section.ontoggle = () => {
    localStorage.setItem("worst", section.open ? "open" : "closed");
    worst.set(undefined);
  };
  every(1000, async () => {
    const words = search.value;
    if (!section.open || view.value !== "traffic") return worst.set(undefined);
    const asked = new URLSearchParams({ order: "share_of_limit", limit: LISTED, ...(words && { search: words }) });
    worst.set(await get(`v1/latest?${asked}`).then((reply) => ({ ...reply, words }), () => null));
  });
  watch([worst, search, unit, reachable], () => {
    const hint = (words) => h("li.hint", words);
    if (!reachable.value || worst.value === null) return show($("worst-list"), hint("Unknown until Gridline answers again."));
    if (worst.value?.words !== search.value) return show($("worst-list"), hint("Loading…"));
    const { ranking, answers, total } = worst.value;
    show($("worst-list"), ranking.map((rank, i) => row(map, rank, answers[i])),
      hint(total > 0 ? `Of ${counted(total, "place")} with a figure.` : "No place has a sure figure against a limit, or a sure standstill."));
  });
}

function row(map, { query: id, name, limit_mps, share_of_limit, standstill }, answer) {
  const onclick = () => attempt(async () => {
    const query = await get(pathOf("queries", id));
    choose(query);
    reveal(map, extentOf(query));
    if (narrow.matches) $("stage").scrollIntoView({ behavior: "smooth" });
  });
  const marks = lateness(answer).map((words) => `, ${words}`);
  const figure = standstill ? h(`span.state.${STANDSTILL.tone}`, STANDSTILL.title, marks)
    : h("span.number", h("b", percent(share_of_limit)), h("small", ` of ${threshold(limit_mps)}`, marks));
  return h("li", h("button.item", { onclick, title: name }, h("b.clipped", name), figure));
}
