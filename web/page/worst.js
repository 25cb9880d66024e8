// The worst jams in the whole city, or among the search's matches. The gateway ranks them, since the page has loaded only some places.

import { every, get, getPlace } from "./api.js";
import { $, attempt, h, narrow, show } from "./dom.js";
import { isCurrent } from "./finder.js";
import { counted, coverage, jamOf, lateness, marksOf, namesakes, ofLimit, percent } from "./format.js";
import { ofPlaces, shownID } from "./ids.js";
import { extentOf, reveal } from "./map.js";
import { choose, now, reachable, search, signal, status, unit, view, watch } from "./state.js";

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
    const [words, askedAt] = [search.value, now()];
    if (!section.open || view.value !== "traffic") return worst.set(undefined);
    const asked = new URLSearchParams({ order: "delay", limit: LISTED, ...(words && { search: words }) });
    worst.set(await get(`v1/latest?${asked}`).then((reply) => ({ ...ofPlaces(reply), words, askedAt }), () => null));
  });
  watch([worst, search, unit, reachable, status], () => {
    const told = worst.value;
    const lost = !reachable.value || told === null;
    const known = !lost && told?.words === search.value && isCurrent(told.askedAt);
    show($("worst-coverage"), known ? coverage(told) : lost ? "Unknown until Gridline answers again." : "Loading…");
    const ranking = known ? told.ranking : [];
    const isShared = namesakes(ranking.map(({ name }) => name));
    show($("worst-list"), ranking.map((rank, i) => row(map, rank, told.answers[i], isShared(rank.name))));
  });
}

function row(map, rank, answer, nameIsShared) {
  const { query: id, name, share_of_limit, standstill } = rank;
  const onclick = () => attempt(async () => {
    const query = await getPlace(id);
    choose(query);
    reveal(map, extentOf(query));
    if (narrow.matches) $("stage").scrollIntoView({ behavior: "smooth" });
  });
  const state = jamOf(rank, answer);
  const facts = [
    nameIsShared && shownID(id), !standstill && `${percent(share_of_limit)} ${ofLimit(rank, rank)}`,
    [counted(answer.count, "reading"), ...marksOf(answer), ...lateness(answer)].join(", "),
  ];
  return h("li", h("button.item", { onclick }, h("b", name), h(`span.${state ? "state.bad" : ""}`, state), h("small.wide", facts.filter(Boolean).join(" · "))));
}
