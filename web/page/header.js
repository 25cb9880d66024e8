// The top bar, and its settings.

import { useToken } from "./api.js";
import { $, h, onSubmit, show } from "./dom.js";
import { health } from "./health.js";
import { cityZone, pickedZone, reachable, side, status, unit, view, watch } from "./state.js";
import { UNITS } from "./format.js";

export function startHeader(map, settings) {
  $("made-up").hidden = !settings.demo;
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
  const names = [...new Set([pickedZone.value || "UTC", "UTC", ...Intl.supportedValuesOf("timeZone")])].sort();
  zones.append(h("option", { value: "" }), ...names.map((name) => h("option", name)));
  watch([cityZone], () => (zones.options[0].text = cityZone.value ? `The city's: ${cityZone.value}` : "This computer's, since the city has none"));
  let tiles;
  const restore = () => {
    url.value = localStorage.getItem("base map") ?? settings.base_map;
    credit.value = localStorage.getItem("base map credit") ?? settings.base_map_credit;
    token.value = "";
    [zones.value, sides.value] = [pickedZone.value, side.value];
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
    localStorage.setItem("zone", zones.value);
    localStorage.setItem("side", sides.value);
    pickedZone.set(zones.value);
    side.set(sides.value);
    if (token.value) useToken(token.value);
    showBaseMap();
    dialog.close();
  });
  restore();
  showBaseMap();
}

const isTileURL = (url) => /^https?:\/\//.test(url) && /\{z\}/.test(url) && !/\{(?!([xyzsr]|-y)\})/.test(url);
