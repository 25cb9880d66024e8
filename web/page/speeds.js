// The rough colouring of the map, which needs no query: each cell's typical speed.
//
// A cell is one pixel of a small picture, which is stretched over the map's tiles. So a new second
// costs one pass over an array, and moving the map costs nothing for each cell.

import { every, get } from "./api.js";
import { SPEED_BREAKS, SPEED_COLOURS, showsCells } from "./colours.js";
import { $, h, show } from "./dom.js";
import { colouring, extraGraceMS, signal, now, reachable, unit, view, watch } from "./state.js";
import { fromMPS, stations, formatInt } from "./format.js";

const UNKNOWN = "#8795a5";
const STALE_MS = 10_000;

// The part of a cell's past that is left after a second. A quiet street has a reading or two at a time, and would flicker.
const DECAY = 0.85;

export function startSpeeds(map, city) {
  const cellSpeeds = signal({ missing: [], end_ms: now() });
  const picture = new Picture(city);
  const layer = new Tiles({ picture, city, className: "speeds", maxZoom: 20, zIndex: 1 }).addTo(map);
  const stale = () => !reachable.value || now() - cellSpeeds.value.end_ms > STALE_MS + extraGraceMS.value;
  every(1000, async () => {
    if (!showsCells()) return;
    const told = await get("v1/cells");
    picture.blend(told);
    cellSpeeds.set({ ...told, missing: told.missing ?? [] });
  });
  watch([cellSpeeds, unit], () => {
    picture.paint(cellSpeeds.value.missing);
    layer.repaint();
  });
  watch([view, colouring, reachable, cellSpeeds], () => {
    const { missing } = cellSpeeds.value;
    layer.setOpacity(!showsCells() ? 0 : stale() || view.value === "cluster" ? 0.22 : 0.6);
    show($("cells-note"), showsCells() && (stale() ? h("span.bad", "These speeds are out of date.") : missing.length > 0 && h("span.warn", `Grey: no data from ${stations(missing)}`)));
  });
  explainOnHover(map, city, cellSpeeds, picture);
}

const channels = (colour) => [1, 3, 5].map((i) => parseInt(colour.slice(i, i + 2), 16));

// A Picture has a pixel for each cell, with the southern row first.
class Picture {
  constructor(city) {
    this.city = city;
    this.canvas = h("canvas", { width: city.grid.cols, height: city.grid.rows });
    this.image = new ImageData(city.grid.cols, city.grid.rows);
    this.speeds = new Float32Array(city.grid.cols * city.grid.rows); // the mean of recent medians
    this.weights = new Float32Array(this.speeds.length); // the readings behind that, fading
    this.end = 0;
  }

  blend({ cell, count, median_mps, end_ms }) {
    if (!(end_ms > this.end)) return;
    const [{ speeds, weights }, left] = [this, DECAY ** ((end_ms - this.end) / 1000)];
    this.end = end_ms;
    for (let i = 0; i < weights.length; i++) weights[i] *= left;
    cell?.forEach((at, i) => {
      weights[at] += count[i];
      speeds[at] += (median_mps[i] - speeds[at]) * (count[i] / weights[at]);
    });
  }

  // has reports whether a cell has had traffic lately.
  has(cell) {
    return this.weights[cell] > 0.3;
  }

  // isThin reports whether one vehicle that reports each second could have sent a cell's recent readings.
  isThin(cell) {
    return this.weights[cell] < 1 + 1 / (1 - DECAY);
  }

  paint(missing) {
    const [pixels, breaks, palette] = [this.image.data, SPEED_BREAKS[unit.value], SPEED_COLOURS.map(channels)];
    const [silent, grey] = [new Set(missing), [...channels(UNKNOWN), 170]];
    if (silent.size > 0) this.homes ??= homesOf(this.city);
    pixels.fill(0);
    for (let cell = 0; cell < this.speeds.length; cell++) {
      if (silent.size > 0 && silent.has(this.homes[cell])) {
        pixels.set(grey, 4 * cell);
      } else if (this.has(cell)) {
        const shown = fromMPS(this.speeds[cell]);
        pixels.set(this.isThin(cell) ? grey : palette[breaks.findLastIndex((limit) => shown >= limit) + 1], 4 * cell);
        pixels[4 * cell + 3] = 60 + 195 * Math.sqrt(this.weights[cell] / 90); // few readings make a faint colour
      }
    }
    this.canvas.getContext("2d").putImageData(this.image, 0, 0);
  }
}

// homesOf finds the station that each cell belongs to, which is the nearest.
function homesOf({ bbox: [west, south, , north], grid, stations }) {
  const lonScale = Math.cos(((south + north) / 2) * (Math.PI / 180));
  return new Int32Array(grid.cols * grid.rows).map((_, cell) => {
    const lon = west + ((cell % grid.cols) + 0.5) * grid.width_deg;
    const lat = south + (Math.floor(cell / grid.cols) + 0.5) * grid.height_deg;
    let [home, least] = [0, Infinity];
    for (const station of stations) {
      const distance = ((station.lon - lon) * lonScale) ** 2 + (station.lat - lat) ** 2;
      if (distance < least) [home, least] = [station.id, distance];
    }
    return home;
  });
}

const Tiles = L.GridLayer.extend({
  onAdd(map) {
    this.map = map;
    this.places = new WeakMap();
    L.GridLayer.prototype.onAdd.call(this, map);
  },

  createTile(place) {
    const tile = h("canvas", { width: this.getTileSize().x, height: this.getTileSize().y });
    this.places.set(tile, place);
    this.paintTile(tile);
    return tile;
  },

  repaint() {
    for (const tile of this.getContainer().querySelectorAll("canvas")) this.paintTile(tile);
  },

  // Rows are placed one by one, because the map's projection makes northern ones taller.
  paintTile(tile) {
    const { picture, city: { bbox: [west, south], grid } } = this.options;
    const place = this.places.get(tile);
    const corner = place.scaleBy(this.getTileSize());
    const pixelOf = (col, row) => this.map.project([south + row * grid.height_deg, west + col * grid.width_deg], place.z).subtract(corner);
    const rowAt = (y) => Math.floor((this.map.unproject(corner.add([0, y]), place.z).lat - south) / grid.height_deg);
    const [left, right] = [pixelOf(0, 0).x, pixelOf(grid.cols, 0).x];
    const context = tile.getContext("2d");
    context.imageSmoothingEnabled = false;
    context.clearRect(0, 0, tile.width, tile.height);
    if (right < 0 || left > tile.width) return;
    for (let row = Math.max(0, rowAt(tile.height)), last = Math.min(grid.rows - 1, rowAt(0)); row <= last; row++) {
      const [top, bottom] = [Math.round(pixelOf(0, row + 1).y), Math.round(pixelOf(0, row).y)];
      if (bottom > top) context.drawImage(picture.canvas, 0, row, grid.cols, 1, left, top, right - left, bottom - top);
    }
  },
});

function explainOnHover(map, { bbox: [west, south], grid }, cellSpeeds, picture) {
  const pointer = signal();
  const tooltip = L.tooltip({ direction: "top", offset: [0, -8] });
  map.on("mousemove", ({ latlng, originalEvent }) => pointer.set(showsCells() && originalEvent.target.matches("#map:not(.drawing)") ? latlng : undefined));
  map.on("mouseout", () => pointer.set(undefined));
  watch([pointer, cellSpeeds], () => {
    const at = pointer.value;
    const [col, row] = at ? [Math.floor((at.lng - west) / grid.width_deg), Math.floor((at.lat - south) / grid.height_deg)] : [-1, -1];
    const cell = row * grid.cols + col;
    if (col < 0 || col >= grid.cols || !picture.has(cell)) return tooltip.remove();
    const words = h("span", `About ${formatInt(fromMPS(picture.speeds[cell]))} ${unit.value}`, picture.isThin(cell) && ", from few readings");
    tooltip.setLatLng(at).setContent(words).addTo(map);
  });
}
