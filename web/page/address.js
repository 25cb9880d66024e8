// The page's address. Its fragment holds what is being looked at, so that a bookmark and the Back button bring it back.

import { getPlace, useToken } from "./api.js";
import { MAP_MEASURES, mapMeasures } from "./colours.js";
import { $ } from "./dom.js";
import { UNITS } from "./format.js";
import { bottleneckDays, centre, chosen, chosenID, chosenQuery, measure, pickedColouring, reliabilityDays, search, study, ticked, trip, unit, vehicles, vehiclesOfAddress, view, watch } from "./state.js";

// Any other field is one of the History tab's form.
const FIELDS = ["token", "view", "search", "query", "with", "colour", "figure", "vehicles", "unit", "map", "through", "reliability", "bottlenecks"];

// The Travel tab's periods. The first choice of each list is the default.
const PERIODS = [["reliability", reliabilityDays, "reliability-days"], ["bottlenecks", bottleneckDays, "bottleneck-days"]];

let tickedIDs; // from the address, until their queries have been loaded
let acted = false; // whether the user has just clicked or chosen something

// A token may come in the fragment too. Browsers never send a fragment to a server, and it is removed at once.
export function readAddress() {
  const fields = new URLSearchParams(location.hash.slice(1));
  if (fields.has("token")) useToken(fields.get("token"));
  if (fields.has("query")) chosenID.set(fields.get("query"));
  if (fields.has("map")) centre.set(fields.get("map"));
  if (UNITS.includes(fields.get("unit"))) takeUnit(fields.get("unit"));
  search.set(($("search").value = fields.get("search") ?? ""));
  view.set(["travel", "history", "cluster"].includes(fields.get("view")) ? fields.get("view") : "traffic");
  if (fields.has("show")) study.set(Object.fromEntries([...fields].filter(([key]) => !FIELDS.includes(key))));
  if (view.value === "travel") trip.set(fields.getAll("through"));
  for (const [field, days, list] of view.value === "travel" ? PERIODS : []) {
    $(list).selectedIndex = Math.max(0, [...$(list).options].findIndex(({ value }) => value === fields.get(field)));
    days.set(Number($(list).value));
  }
  pickedColouring.set(fields.get("colour"));
  measure.set(mapMeasures().includes(fields.get("figure")) ? fields.get("figure") : MAP_MEASURES[0]);
  vehicles.set(fields.get("vehicles") ?? "");
  vehiclesOfAddress.set(fields.has("vehicles"));
  const ids = (tickedIDs = fields.getAll("with"));
  Promise.all(ids.map((id) => getPlace(id).catch(() => {}))).then((queries) => {
    if (ids !== tickedIDs) return;
    tickedIDs = undefined;
    ticked.set(queries.length > 0 ? queries.filter(Boolean) : undefined);
  });
  history.replaceState(null, "", `#${currentFields()}`);
  acted = false;
  window.onpopstate = readAddress;
}

// Back also works while a dialog is open, whose speeds would then be read in another unit than they were shown in.
function takeUnit(name) {
  if (name === unit.value) return;
  document.querySelector("dialog[open]:has(.unit)")?.close();
  unit.set(name);
}

function currentFields() {
  const fields = new URLSearchParams(view.value === "history" ? study.value : {});
  if (view.value !== "traffic") fields.set("view", view.value);
  if (search.value) fields.set("search", search.value);
  if (chosenID.value) fields.set("query", chosenID.value);
  if (view.value === "history") for (const id of tickedIDs ?? ticked.value?.map((query) => query.id) ?? []) fields.append("with", id);
  if (view.value === "travel") for (const place of trip.value) fields.append("through", place);
  for (const [field, days, list] of PERIODS) if (view.value === "travel" && $(list).selectedIndex > 0) fields.set(field, days.value);
  if (pickedColouring.value) fields.set("colour", pickedColouring.value);
  if (measure.value !== MAP_MEASURES[0]) fields.set("figure", measure.value);
  if (vehicles.value || vehiclesOfAddress.value || chosen()?.classes || chosen()?.tags) fields.set("vehicles", vehicles.value);
  fields.set("unit", unit.value);
  if (centre.value) fields.set("map", centre.value);
  return fields;
}

// Each click or choice that changes the view is a step for the Back button. Typing, moving the map and what the page does by itself are not.
export function startAddress() {
  for (const type of ["click", "change"]) {
    addEventListener(type, () => {
      acted = true;
      vehiclesOfAddress.set(false);
      requestAnimationFrame(() => requestAnimationFrame(() => (acted = false)));
    }, { capture: true });
  }
  const stepOf = (fields) => String(new URLSearchParams([...fields].filter(([key, value]) => value && key !== "search" && key !== "map")));
  watch([view, search, chosenID, chosenQuery, study, ticked, trip, reliabilityDays, bottleneckDays, pickedColouring, measure, vehicles, unit, centre], () => {
    const [was, is] = [new URLSearchParams(location.hash.slice(1)), currentFields()];
    if (acted && stepOf(was) !== stepOf(is)) {
      acted = false;
      history.pushState(null, "", `#${is}`);
    } else if (String(was) !== String(is)) history.replaceState(null, "", `#${is}`);
  });
}
