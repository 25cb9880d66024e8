// The queries that are loaded, with their newest answers. A city may have 100,000, so the page
// has only the largest and the jammed of those in view, and those that match the search.

import { every, get } from "./api.js";
import { classesOf, nameOf } from "./format.js";
import { asPlace, naming, ofPlace } from "./ids.js";
import { bboxOf } from "./map.js";
import { extraGraceMS, now, reachable, search, signal, status, study, vehicles, view, watch } from "./state.js";

const MAX_LOADED = 3000;
const MAX_JAMS = 100;
const IDS_IN_A_URL = 20;
const RELOAD_MS = 10_000;
const TYPING_MS = 150;

// `best` are the queries whose names begin with the search, and `total` counts those that were not loaded too.
const NOTHING = { queries: [], best: [], answers: new Map(), total: 0 };

export const inView = signal(NOTHING);
export const found = signal(NOTHING); // by the search; in the History tab without one, in the whole city

const reloads = signal();

// reload is for after a query has been added or removed.
export const reload = () => reloads.set();

export const listed = () => (search.value || view.value === "history" ? found : inView).value;
export const showsMap = () => view.value !== "history" || study.value.show === "map";

// narrowed returns the best matches of the search, or without one the queries for the chosen vehicles. The Travel tab has no search.
export function narrowed(source) {
  if (search.value && view.value !== "travel") return found.value.best.length > 0 ? found.value.best : found.value.queries;
  return source.value.queries.filter((query) => classesOf(query) === vehicles.value);
}

export function startFinding(map) {
  const boxInView = () => ({ bbox: bboxOf(map.getBounds().pad(0.05)) });
  let box = boxInView();
  const loadView = follow(inView, () => showsMap() && box);
  const loadFound = follow(found, () => (search.value ? { search: search.value } : view.value === "history" && {}));
  map.on("moveend", () => ((box = boxInView()), loadView()));
  watch([view, study], () => (loadView(), loadFound()));
  watch([reloads], () => (loadView(true), loadFound(true)));
  let typing;
  watch([search], () => (clearTimeout(typing), (typing = setTimeout(loadFound, TYPING_MS))));
}

// follow keeps a signal up to date with the queries that `wanted` chooses. It returns a function that looks at once.
function follow(result, wanted) {
  const parameters = () => wanted() && String(new URLSearchParams({ ...wanted(), order: "size", limit: MAX_LOADED }));
  let loaded = {};
  let largest;
  const load = async (afresh) => {
    const [asked, { search: words, bbox }, { revision }] = [parameters(), wanted() || {}, status.value];
    // The revision moves with the plan too, so it alone is a reason to load the areas again only now and then.
    afresh ||= asked !== loaded.asked || (revision !== loaded.revision && now() - loaded.at > RELOAD_MS);
    // The more answers there are, the less often they are loaded: a millisecond for each.
    if (!asked || (!afresh && now() - loaded.answeredAt < result.value.queries.length)) return;
    const askedAt = now();
    const [latest, list] = await Promise.all([get(`v1/latest?${asked}&verdicts=true`), afresh && get(`v1/queries?${asked}&segments=true`)]);
    const answers = new Map(latest.answers.map(ofPlace).map((answer) => [answer.query, answer]));
    const jams = bbox && view.value === "traffic" && latest.total > MAX_LOADED ? await addJams(answers, bbox) : [];
    if (asked !== parameters()) return;
    if (list) [loaded, largest] = [{ asked, revision, at: now() }, { ...arrange(placesIn(list), words), total: list.total }];
    loaded.answeredAt = now();
    const { best, total } = largest;
    const queries = jams.length > 0 ? [...largest.queries, ...jams] : largest.queries;
    const changed = queries.filter((query) => answers.has(query.id) && !isOf(query, answers.get(query.id)));
    for (const { id } of changed) answers.delete(id);
    if (changed.length > 0 || latest.total !== total) loaded.asked = undefined;
    result.set({ queries, best, answers, askedAt, total, words });
  };
  every(1000, load);
  return (afresh) => load(afresh).catch(console.warn);
}

// addJams adds the answers of the worst jams in a box that are not among its largest places, and returns their places.
// Jams are mostly on a town's short streets, so the map of a region would otherwise show none.
async function addJams(answers, bbox) {
  const worst = await get(`v1/latest?${new URLSearchParams({ bbox, order: "delay", limit: MAX_JAMS, verdicts: true })}`);
  const jams = new Map(worst.answers.map(ofPlace).filter(({ query, verdict }) => verdict.jam && !answers.has(query)).map((answer) => [answer.query, answer]));
  // A request that names segments lists no other places.
  const batches = Object.groupBy(jams.keys(), (id, i) => `${Boolean(jams.get(id).segment)} ${Math.floor(i / IDS_IN_A_URL)}`);
  const lists = Object.values(batches).map((ids) => {
    const { queries, segments = [] } = naming(ids);
    return get(`v1/queries?${new URLSearchParams([...queries.map((id) => ["query", id]), ...segments.map((id) => ["segment", id])])}`);
  });
  const places = new Map((await Promise.all(lists)).flatMap(placesIn).filter(({ id }) => jams.has(id)).map((place) => [place.id, place]));
  for (const id of places.keys()) answers.set(id, jams.get(id));
  return [...places.values()];
}

// A network is listed whole only until the gateway has loaded its map.
const placesIn = ({ queries = [] }) => queries.filter(({ area }) => area).map(asPlace);

// Until a changed query has answered, its newest answer is that of an earlier generation.
const isOf = (query, { generation }) => query.first_generation <= generation && generation <= query.generation;

const collate = new Intl.Collator("en", { numeric: true }).compare;
const plain = (text) => `${text.normalize("NFD").replace(/\p{M}/gu, "").toLowerCase().replace(/[^\p{L}\p{N}]+/gu, " ").trim()} `;

// arrange sorts areas before roads, and then by name. The best matches of "bus 1" do not include "Bus 12" or "Bus 2, stop 1".
function arrange(queries, words) {
  queries.sort((a, b) => Boolean(a.direction) - Boolean(b.direction) || collate(nameOf(a), nameOf(b)));
  const start = words && (/\d$/.test(words) ? plain(words) : plain(words).trimEnd());
  return { queries, best: words ? queries.filter((query) => plain(nameOf(query)).startsWith(start)).sort(alongTheRoute) : [] };
}

// matchesByID reports whether the search has a word that the query's name lacks.
export const matchesByID = (query) => plain(search.value).split(" ").some((word) => !plain(nameOf(query)).includes(word) && plain(query.id).includes(word));

// The stretches of a road or a route have the same name up to a comma, and are registered one after another.
const alongTheRoute = (a, b) => collate(nameOf(a).split(",")[0], nameOf(b).split(",")[0]) || a.first_generation - b.first_generation;

// An answer stands for so long after the next was due, as it does in the gateway's verdicts. So all parts of the page grow old together.
const STALE_MS = 10_000;

// isCurrent reports whether a reply to a request of some time may still be shown.
export const isCurrent = (askedAt) => reachable.value && now() - askedAt < STALE_MS + MAX_LOADED; // the longest list is loaded least often

// overdue reports whether an answer should by now have been followed by another, or by a gap.
// While data is missing, each window comes only when its patience has run out.
export function overdue(query, answer) {
  const patience = query.patience_s ?? 5;
  const wait = { incomplete: patience, gap: patience }[answer.status] ?? 0;
  const dueAt = answer.cutoff_ms ?? answer.end_ms + Math.max(extraGraceMS.value, query.grace_ms ?? 0);
  return !reachable.value || now() - dueAt > 1000 * (query.refresh_s + wait) + STALE_MS;
}

// newestOf returns a query's newest answer among those loaded, unless it is out of date.
export function newestOf(query, { answers, askedAt }) {
  const answer = answers.get(query.id);
  return answer && isCurrent(askedAt) && answer.verdict.traffic !== "stale" ? answer : undefined;
}
