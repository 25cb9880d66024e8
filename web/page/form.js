// The form that makes new queries.

import { change, get, pathOf, send } from "./api.js";
import { $, attempt, h, onSubmit } from "./dom.js";
import { Districts, Drawing, isLine } from "./drawing.js";
import { found, inView, reload } from "./finder.js";
import { backfillFrom } from "./history/backfill.js";
import { chosenID, status } from "./state.js";
import { HEADINGS, SPANS, asSaved, capital, counted, followUnit, graceSpan, hundredths, ordinal, span, typedID, typedSpeed } from "./format.js";

const FITTED_AT_ONCE = 100;

const form = $("query-form");
const fields = form.elements;
let drawnArea;

export function startForm(map, city) {
  const options = (spans, usual) => spans.map((s) => h("option", { value: s, selected: s === usual }, span(s)));
  fields.window.append(...options(SPANS.filter((s) => s <= city.retention_s), 10));
  fields.refresh.append(...options(SPANS, 1));
  fields.direction.append(...Object.keys(HEADINGS).map((value) => h("option", { value }, capital(value))));

  $("draw-area").onclick = () => open(new Drawing(map, "area"), "New area", "Click its corners on the map, or move the map with the arrow keys and press Enter. Drag a corner to move it.");
  $("draw-road").onclick = () => open(new Drawing(map, "road"), "New road", "Click along it on the map, or move the map with the arrow keys and press Enter. Drag a point to move it.");
  $("load-districts").onclick = () => $("districts-file").click();
  $("districts-file").onchange = ({ target }) => attempt(async () => {
    const [file] = target.files;
    if (file) openDistricts(await Districts.read(map, file).finally(() => (target.value = "")));
  });
  fields.undo.onclick = () => drawnArea.undo();
  fields.cancel.onclick = close;
  fields.width.oninput = () => drawnArea.redraw(Number(fields.width.value));
  fields.epsilon.onchange = explainPrecision;
  document.addEventListener("keydown", ({ key }) => key === "Escape" && !document.querySelector("dialog[open]") && close());
  onSubmit(form, (_, closed) => register(city, closed));
  explainPrecision();
  followUnit(fields.limit, fields.least_speed);
}

function open(place, title, hint) {
  drawnArea = place;
  drawnArea.redraw(Number(fields.width.value));
  $("form-title").textContent = title;
  $("form-hint").textContent = hint;
  form.querySelector(".problem").textContent = "";
  for (const part of form.querySelectorAll("[data-for]")) part.disabled = part.hidden = !part.dataset.for.split(" ").includes(drawnArea.kind);
  let n = 1;
  while ([...inView.value.queries, ...found.value.queries].some(({ id }) => id === `${drawnArea.kind}-${n}`)) n++;
  fields.name.value = `${drawnArea.kind}-${n}`;
  offerWaits();
  fields.direction.value = fields.limit.value = fields.classes.value = fields.least_speed.value = fields.least_count.value = "";
  form.hidden = false;
  (drawnArea.kind === "districts" ? fields.property : $("map")).focus();
}

const USUAL_WAITS_S = [5, 15, 30, 60, 120, 600, 3600];

// offerWaits goes by the status, since late_s can be raised while the page is open.
function offerWaits() {
  const { late_s = 0, graces } = status.value ?? {};
  const waits = late_s > 0 ? [...USUAL_WAITS_S.filter((s) => s < late_s), late_s] : [];
  fields.grace.replaceChildren(h("option", { value: "" }, "No"), ...waits.map((s) => graces[0].grace_ms + 1000 * s).map((ms) => h("option", { value: ms }, graceSpan(ms))));
  fields.grace.closest("label").hidden = waits.length === 0;
}

function openDistricts(districts) {
  const { name, features, leftOut } = districts;
  const rest = leftOut > 0 ? ` ${counted(leftOut, "other feature")} cannot be watched.` : "";
  open(districts, "New districts", `${name} has ${counted(features.length, "place")} to watch.${rest}`);
  fields.property.replaceChildren(...districts.namingOptions().map(({ label }) => h("option", label)));
  fields.width.closest("label").hidden = fields.alone.closest("label").hidden = !districts.hasRoads();
}

function close() {
  drawnArea?.discard();
  drawnArea = undefined;
  form.hidden = true;
  form.dispatchEvent(new Event("close"));
}

function explainPrecision() {
  const epsilon = Number(fields.epsilon.value);
  const [low, high] = [0.85 - epsilon, 0.85 + epsilon].map((quantile) => ordinal(hundredths(quantile)));
  $("precision-hint").textContent = epsilon === 0
    ? "Percentiles will not be rounded."
    : `The 85th percentile shown will always lie between the ${low} and the ${high} of the readings.`;
}

function quantiles() {
  const ticked = [...fields.percentile].filter(({ checked }) => checked).map(({ value }) => value);
  const typed = fields.others.value.split(/[\s,;]+/).filter(Boolean);
  const quantile = typed.find((text) => Number(text) > 0 && Number(text) < 1);
  if (quantile) throw new Error(`Percentiles go from 0 to 100. Write ${hundredths(quantile)}, or ${quantile}% if you do mean so low a one.`);
  const percentiles = [...ticked, ...typed].map((text) => Number(text.replace(/(?<=\d)%$/, "")));
  if (percentiles.length === 0) throw new Error("Choose at least one percentile.");
  if (!percentiles.every((p) => p >= 0 && p <= 100)) throw new Error("Other percentiles are numbers from 0 to 100, such as 25, 97.5.");
  return [...new Set(percentiles)].sort((a, b) => a - b).map((p) => Number((p / 100).toPrecision(12)));
}

// fit narrows the corridors of some places, so that they keep other streets out. One that is over 100 m wide is not meant for one road.
async function fit(places) {
  const roads = places.filter(({ width_m }) => fields.alone.checked && width_m >= 1 && width_m <= 100);
  for (let i = 0; i < roads.length; i += FITTED_AT_ONCE) {
    const some = roads.slice(i, i + FITTED_AT_ONCE);
    const request = { roads: some.map(({ area, width_m }) => ({ area, width_m: Number(width_m) })), directed: fields.direction.value === "along" };
    (await (await send("POST", "v1/streets/fit", request)).json()).roads.forEach((fitted, j) => Object.assign(some[j], fitted));
  }
  return places;
}

// checkNoAlerts keeps a new place from taking over the alert of a removed one that had its name.
async function checkNoAlerts(ids) {
  const names = new Set(ids);
  for (const { id, query } of (await get("v1/alerts")).alerts.filter((alert) => names.has(alert.query))) {
    await get(pathOf("queries", query)).catch((error) => {
      throw error.status === 404 ? new Error(`The alert “${id}” is still set for a removed place called “${query}”. Remove that alert, or choose another name.`) : error;
    });
  }
}

async function register(city, closed) {
  const limit = typedSpeed(fields.limit) || undefined;
  const terms = {
    heading_deg: HEADINGS[fields.direction.value],
    direction: fields.direction.value === "along" ? "along" : undefined,
    classes: fields.classes.value ? [fields.classes.value] : undefined,
    weight: fields.weight.value,
    quantiles: quantiles(),
    window_s: Number(fields.window.value),
    refresh_s: Number(fields.refresh.value),
    grace_ms: Number(fields.grace.value) || undefined,
    epsilon: Number(fields.epsilon.value),
    min_speed_mps: asSaved(typedSpeed(fields.least_speed)),
    min_count: Number(fields.least_count.value),
    backfill_from_ms: backfillFrom(city),
    width_m: drawnArea.kind === "area" ? undefined : Number(fields.width.value),
  };
  let id;
  if (drawnArea.kind === "districts") {
    const areas = drawnArea.collection(drawnArea.namingOptions()[fields.property.selectedIndex].names);
    const roads = areas.features.filter(({ geometry }) => isLine(geometry));
    const fitted = await fit(roads.map(({ geometry, properties }) => ({ area: geometry, width_m: properties.width_m || terms.width_m })));
    fitted.forEach(({ area, ...properties }, i) => Object.assign(roads[i], { geometry: area, properties }));
    await checkNoAlerts(areas.features.map((feature) => String(feature.id)));
    await change("POST", "v1/queries", { ...terms, areas }, closed);
    id = areas.features[0].id;
  } else {
    drawnArea.check();
    id = typedID(fields.name);
    const [place] = await fit([{ area: drawnArea.geometry(), width_m: terms.width_m }]);
    await checkNoAlerts([id]);
    await change("PUT", pathOf("queries", id), { ...terms, ...place, limit_mps: limit, thresholds_mps: limit && !place.mixed_with ? [limit] : undefined }, closed).catch((error) => {
      if (error.message.includes("is another query's")) throw new Error("Another place has that name.");
      if (error.message.includes("self-crossing")) throw new Error("The outline crosses itself. Drag a corner to untangle it.");
      throw error.message.includes("outside the city") ? new Error("This is outside the city, so it would have no readings.") : error;
    });
  }
  reload();
  chosenID.set(id);
  close();
}
