// Compares ways to draw 20,000 cells that all change each second, while the map is dragged about.
// Paste it into the browser's console on the page of any cluster, and call
//
//     await measure("page")      the page's own map, as it is
//     await measure("canvas")    a Leaflet rectangle for each cell, on a canvas
//     await measure("svg")       the same in SVG, which is Leaflet's default

function rectangles(renderer) {
  const element = Object.assign(document.getElementById("map").cloneNode(), { id: "trial" });
  Object.assign(element.style, { position: "fixed", inset: "48px 0 272px 400px", zIndex: 9 });
  for (const part of document.body.children) part.hidden = true;
  document.body.append(element);
  const map = L.map(element, { renderer, zoomSnap: 0 }).fitBounds([[53.3, -3.1], [53.427, -2.887]]);
  const cells = Array.from({ length: 20_000 }, (_, i) => {
    const [south, west] = [53.3 + 0.0009 * Math.floor(i / 141), -3.1 + 0.0015 * (i % 141)];
    return L.rectangle([[south, west], [south + 0.0009, west + 0.0015]], { stroke: false, fillOpacity: 1, interactive: false }).addTo(map);
  });
  const colours = ["red", "orange", "yellow", "green", "blue"];
  setInterval(() => cells.forEach((cell) => cell.setStyle({ fillColor: colours[Math.floor(5 * Math.random())] })), 1000);
  return element;
}

async function measure(way, seconds = 10) {
  const element = way === "page" ? document.getElementById("map") : rectangles(L[way]());
  const mouse = (type, t) => element.dispatchEvent(new MouseEvent(type, {
    bubbles: true, clientX: 900 + 150 * Math.sin(t / 300), clientY: 300 + 80 * Math.cos(t / 300),
  }));
  const gaps = [];
  const began = await new Promise(requestAnimationFrame);
  for (let last = began, drag = -1; last - began < 1000 * seconds; ) {
    if (Math.floor((last - began) / 1500) > drag) {
      drag++;
      mouse("mouseup", last);
      mouse("mousedown", last);
    }
    mouse("mousemove", last);
    const now = await new Promise(requestAnimationFrame);
    gaps.push(now - last);
    last = now;
  }
  mouse("mouseup", 0);
  gaps.sort((a, b) => a - b);
  return { way, framesPerSecond: gaps.length / seconds, p99MS: gaps[Math.floor(0.99 * gaps.length)], worstMS: gaps.at(-1) };
}
