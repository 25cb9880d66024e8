// Stations on the map, and the load that moves between them. The traffic view shows only those in trouble.

import { h } from "./dom.js";
import { stationStates } from "./health.js";
import { boundsOf } from "./map.js";
import { plan, reachable, status, view, watch } from "./state.js";
import { percent, formatInt } from "./format.js";

export const TRANSFER_COLOUR = "#7a5cc2";

// Above so many stations their numbers would cover the map.
const MAX_NUMBERED = 100;

export function startStations(map, city) {
  const places = new Map(city.stations.map(({ id, lon, lat }) => [id, L.latLng(lat, lon)]));
  const size = places.size > MAX_NUMBERED ? 9 : 22;
  const markers = new Map();
  watch([status, reachable, view], () => {
    const states = new Map(stationStates().map((station) => [station.id, station]));
    for (const [id, place] of places) {
      const station = states.get(id);
      if (!station || (view.value !== "cluster" && station.tone === "good")) {
        markers.get(id)?.remove();
        continue;
      }
      if (!markers.has(id)) markers.set(id, newMarker(place, size));
      const marker = markers.get(id).addTo(map).setTooltipContent(h("span", describe(station)));
      const element = marker.getElement();
      for (const tone of ["warn", "bad"]) element.classList.toggle(tone, station.tone === tone);
      element.textContent = size < 22 ? "" : station.alive ? id : "✕";
    }
  });

  const transfers = L.layerGroup().addTo(map);
  watch([plan, reachable, view], () => {
    transfers.clearLayers();
    if (view.value === "cluster" && reachable.value) for (const layer of drawTransfers(plan.value.cells, places)) transfers.addLayer(layer);
  });
}

const newMarker = (place, size) =>
  L.marker(place, { icon: L.divIcon({ className: "station", iconSize: [size, size] }), keyboard: false }).bindTooltip("", { direction: "top" });

function describe({ id, alive, utilisation, load }) {
  return alive ? `Station ${id}: ${percent(utilisation)} load, receives ${formatInt(load?.received_per_s ?? 0)} readings a second` : `Station ${id} is down`;
}

// drawTransfers shades the cells that are shared, and joins each home to the stations that take its load, by a line whose width shows the rate.
function drawTransfers(cells, places) {
  const flows = new Map();
  for (const { home, readings_per_s, fractions } of cells) {
    for (const { station, fraction } of fractions.slice(1)) {
      const key = `${home} ${station}`;
      flows.set(key, { ends: [places.get(home), places.get(station)], rate: (flows.get(key)?.rate ?? 0) + fraction * readings_per_s });
    }
  }
  const most = Math.max(1, ...[...flows.values()].map(({ rate }) => rate));
  const style = { color: TRANSFER_COLOUR, interactive: false };
  const squares = cells.map(({ bbox }) => [L.rectangle(boundsOf(bbox)).getLatLngs()[0]]);
  return [
    L.polygon(squares, { ...style, stroke: false, fillOpacity: 0.8 }),
    ...[...flows.values()].filter(({ ends }) => ends.every(Boolean)).map(({ ends, rate }) => L.polyline(ends, { ...style, weight: 1 + (3 * rate) / most, opacity: 0.6 })),
  ];
}
