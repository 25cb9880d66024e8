// A Sheet is one canvas, a little larger than the map, which is painted afresh when the map comes to rest.
// Leaflet's own canvas renderer places and scales it meanwhile. With an object for each of thousands of streets that would be slow.
//
// Its options are the name and the zIndex of its pane, and paint(context, pixelsOf, metresPerPixel).

import { metresPerPixel, placeOf } from "./map.js";

const projected = new WeakMap(); // each line's points at zoom 0

export const Sheet = L.Canvas.extend({
  options: { padding: 0.2 },

  beforeAdd(map) {
    Object.assign(map.createPane(this.options.pane).style, { zIndex: this.options.zIndex, pointerEvents: "none" });
  },

  onAdd(map) {
    L.Canvas.prototype.onAdd.call(this, map);
    this.map = map;
    this.on("update", this.repaint);
    this.repaint();
  },

  repaint() {
    const context = this.getPane().querySelector("canvas").getContext("2d");
    context.save();
    context.resetTransform();
    context.clearRect(0, 0, context.canvas.width, context.canvas.height);
    context.restore();
    context.lineCap = context.lineJoin = "round";
    const [factor, origin] = [2 ** this.map.getZoom(), this.map.getPixelOrigin()];
    const pixelsOf = (line) => {
      if (!projected.has(line)) projected.set(line, line.map((point) => this.map.project(placeOf(point), 0)));
      return projected.get(line).map(({ x, y }) => new L.Point(x * factor - origin.x, y * factor - origin.y));
    };
    this.options.paint(context, pixelsOf, metresPerPixel(this.map));
  },

  _updatePaths() {}, // Leaflet would clear the canvas, since it holds none of Leaflet's shapes
});
