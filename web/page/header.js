// The top bar, its settings, and the URL fragment, which holds the open tab, the search, the chosen queries and the History tab's form.

import { get, pathOf, useToken } from "./api.js";
import { $, h, onSubmit, show } from "./dom.js";
import { health } from "./health.js";
import { chosenID, reachable, search, side, status, study, ticked, unit, view, watch, zone } from "./state.js";
import { UNITS } from "./format.js";

// A token may come in the fragment too. Browsers never send a fragment to a server, and it is removed at once.
export function readFragment() {
  const fields = new URLSearchParams(location.hash.slice(1));
  if (fields.has("token")) useToken(fields.get("token"));
  if (fields.has("query")) chosenID.set(fields.get("query"));
  search.set(($("search").value = fields.get("search") ?? ""));
  view.set(["history", "cluster"].includes(fields.get("view")) ? fields.get("view") : "traffic");
  if (fields.has("show")) study.set(Object.fromEntries([...fields].filter(([key]) => !["token", "view", "search", "query", "with"].includes(key))));
  const loading = fields.getAll("with").map((id) => get(pathOf("queries", id)).catch(() => {}));
  Promise.all(loading).then((queries) => ticked.set(queries.length > 0 ? queries.filter(Boolean) : undefined));
  writeFragment();
  window.onhashchange = readFragment;
}

function writeFragment() {
  const fields = new URLSearchParams(view.value === "history" ? study.value : {});
  if (view.value !== "traffic") fields.set("view", view.value);
  if (search.value) fields.set("search", search.value);
  if (chosenID.value) fields.set("query", chosenID.value);
  if (view.value === "history") for (const { id } of ticked.value ?? []) fields.append("with", id);
  history.replaceState(null, "", `#${fields}`);
}

export function startHeader(map, settings) {
  $("made-up").hidden = !settings.demo;
  watch([view, search, chosenID, study, ticked], writeFragment);
  watch([view], () => (document.body.dataset.view = view.value));
  for (const tab of document.querySelectorAll("header nav button")) {
    tab.onclick = () => view.set(tab.value);
    watch([view], () => (tab.ariaPressed = view.value === tab.value));
  }
  watch([unit], showUnit);
  watch([status, reachable], () => {
    const { tone, words } = health();
    Object.assign($("health"), { className: `state ${tone}`, textContent: words });
  });
  startSettings(map, settings);
}

function showUnit() {
  const choose = (name) => {
    localStorage.setItem("unit", name);
    unit.set(name);
  };
  show($("units"), UNITS.map((name) => h("button", { ariaPressed: name === unit.value, onclick: () => choose(name) }, name)));
  for (const label of document.querySelectorAll(".unit")) label.textContent = unit.value;
}

function startSettings(map, settings) {
  const dialog = $("settings-dialog");
  const form = dialog.querySelector("form");
  const { url, credit, token, cancel, zone: zones, side: sides } = form.elements;
  zones.append(...[...new Set([zone.value, "UTC", ...Intl.supportedValuesOf("timeZone")])].sort().map((name) => h("option", name)));
  let tiles;
  const restore = () => {
    url.value = localStorage.getItem("base map") ?? settings.base_map;
    credit.value = localStorage.getItem("base map credit") ?? settings.base_map_credit;
    token.value = "";
    [zones.value, sides.value] = [zone.value, side.value];
  };
  const showBaseMap = () => {
    tiles?.remove();
    if (!isTileURL(url.value)) return;
    const attribution = h("span", credit.value).innerHTML; // Leaflet takes markup
    tiles = L.tileLayer(url.value, { attribution, className: "base-map", maxZoom: 20, maxNativeZoom: 19, zIndex: 0 }).addTo(map);
  };
  $("open-settings").onclick = $("zone").onclick = () => dialog.showModal();
  cancel.onclick = () => dialog.close();
  dialog.onclose = restore;
  onSubmit(form, () => {
    if (url.value && !isTileURL(url.value)) throw new Error("A base map's URL begins with http, and has {z}, {x} and {y} in it.");
    localStorage.setItem("base map", url.value);
    localStorage.setItem("base map credit", credit.value);
    if (zones.value !== zone.value) localStorage.setItem("zone", zones.value);
    localStorage.setItem("side", sides.value);
    zone.set(zones.value);
    side.set(sides.value);
    if (token.value) useToken(token.value);
    showBaseMap();
    dialog.close();
  });
  restore();
  showBaseMap();
}

const isTileURL = (url) => /^https?:\/\//.test(url) && /\{z\}/.test(url) && !/\{(?!([xyzsr]|-y)\})/.test(url);
