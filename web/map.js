// A job's best saved round and the tiles of its next, to pan and zoom. A node sends one byte a dot, and the colours
// are put on here.

import { get, ownPage, request } from "./api.js";
import { COLOURS, imageOf } from "./progress.js";
import { element, hasMap, number } from "./tables.js";

const SIDE = 256;
const NOTHING = 255;

// The view is rounded to whole dots of the screen, which must not cut the last pixels off a download of all of it.
const SLACK_PIXELS = 4;

// From white through orange to dark red, as in the scale beside the map.
const GAP_STOPS = [[255, 255, 255], [253, 176, 74], [140, 10, 45]];

function gapColour(shade) {
  const [from, to] = shade < 127 ? GAP_STOPS : GAP_STOPS.slice(1);
  const way = shade < 127 ? shade / 127 : (shade - 127) / 127;
  return from.map((value, channel) => value + way * (to[channel] - value));
}

// Among 256 classes every byte is one, so only its place tells that a dot lies outside the grid.
function coloured(dots, colourOf, { rows, columns }, nothing) {
  const image = new ImageData(SIDE, SIDE);
  dots.forEach((value, dot) => {
    if (value !== nothing && Math.floor(dot / SIDE) < rows && dot % SIDE < columns) image.data.set([...colourOf(value), 255], 4 * dot);
  });
  return image;
}

// Such as "EPSG:32617", or the name that well-known text begins with.
const nameOfCrs = (crs) => crs.match(/^\w+\["([^"]*)"/)?.[1] ?? crs;

async function photograph(path) {
  const response = await request(path, { headers: ownPage() });
  return new ImageData(new Uint8ClampedArray(await response.arrayBuffer()), SIDE, SIDE);
}

// At zoom 0 a dot is a pixel of the grid, and at each zoom below it twice as many.
const Sketches = L.GridLayer.extend({
  options: { minZoom: -32, maxNativeZoom: 0, updateWhenZooming: false, keepBuffer: 1 },

  createTile({ x, y, z }, done) {
    const canvas = element("canvas", { width: SIDE, height: SIDE });
    const step = 2 ** -z;
    const paint = async () => {
      const [top, left] = [y * SIDE * step, x * SIDE * step];
      const image = await this.options.picture(`top=${top}&left=${left}&step=${step}`, { top, left, step }, canvas);
      canvas.getContext("2d").putImageData(image, 0, 0);
    };
    paint().then(() => done(null, canvas), (error) => done(error, canvas));
    return canvas;
  },
});

export class Atlas {
  #job = null;
  #layers = [];
  #tiles = null;
  #guide = null;
  #shown = {};
  #isBusy = false;
  // The row and the column under the pointer.
  #pointer = null;
  // For each canvas of the latest labels, its dots and where they lie.
  #sketches = new Map();

  constructor(parts) {
    this.parts = parts;
    this.map = L.map(parts.map, { crs: L.CRS.Simple, maxZoom: 4, zoomSnap: 0, attributionControl: false });
    parts.gap.onchange = () => this.#show(this.#shown);
    parts.guide.onchange = () => this.#showGuide();
    parts.opacity.oninput = () => this.#fadeLabels();
    this.map.on("zoomend", () => this.#fadeLabels());
    this.map.on("mousemove click", ({ latlng }) => {
      this.#pointer = [-latlng.lat, latlng.lng];
      this.#showPlace();
    });
    parts.date.onchange = () => {
      this.#showGuide();
      this.#show(this.#shown);
      this.#showAddress();
    };
    parts.address.onfocus = () => parts.address.select();
  }

  // The name of the date on show, if the job is a series.
  get date() {
    return this.parts.date.value || null;
  }

  // The class that is painted there, from the closest sketch that has come.
  #classAt(row, column) {
    const covers = ({ top, left, step }) => [row - top, column - left].every((offset) => offset >= 0 && offset < SIDE * step);
    const [closest] = [...this.#sketches.values()].filter(covers).sort((a, b) => a.step - b.step);
    if (!closest) return "";
    const { dots, top, left, step } = closest;
    const label = dots[Math.floor((row - top) / step) * SIDE + Math.floor((column - left) / step)];
    return this.#shown.classes[label]?.name ?? "No data";
  }

  #showPlace() {
    const [row, column] = this.#pointer ?? [];
    const { transform, crs, height, width } = this.#shown;
    const lines = [`Row ${number(Math.floor(row))}`, `Column ${number(Math.floor(column))}`];
    if (transform) {
      const [x, a, b, y, d, e] = transform;
      const digits = Math.min(12, Math.max(0, Math.ceil(-Math.log10(Math.hypot(a, d))) + 1));
      lines.push(`x ${(x + a * column + b * row).toFixed(digits)}`, `y ${(y + d * column + e * row).toFixed(digits)}`);
      lines.push(crs ? nameOfCrs(crs) : "No CRS");
    }
    const isInside = row >= 0 && row < height && column >= 0 && column < width;
    this.parts.place.replaceChildren(...(isInside ? [element("b", {}, this.#classAt(row, column)), lines.join("\n")] : []));
  }

  #showAddress() {
    const [{ address }, { job, state, goal }] = [this.parts, this.#job];
    const href = new URL(`v1/jobs/${job}/map.tif${this.date ? `?date=${encodeURIComponent(this.date)}` : ""}`, location).href;
    if (address.value !== href) address.value = href;
    address.parentElement.hidden = !(state === "done" && goal === "label" && this.#shown.classes);
  }

  // Brings the labels up to date, unless they are still loading: a fast job must not starve them.
  async follow(job) {
    if (job.job !== this.#job?.job || hasMap(job) !== hasMap(this.#job)) this.#open(job);
    this.#job = job;
    this.#showAddress();
    if (!hasMap(job) || job.saved_round === this.#shown.saved || this.#isBusy || this.#isLoading()) return;
    this.#isBusy = true;
    const best = await get(`jobs/${job.job}/map`).catch(() => null);
    this.#isBusy = false;
    if (!best || job.job !== this.#job.job) return;
    const isNew = best.round !== this.#shown.round;
    const isFirst = !this.#shown.classes;
    this.#shown = { ...best, job: job.job, saved: job.saved_round };
    if (isFirst) this.#explain(best);
    if (isNew) this.#show(this.#shown);
    this.#showAddress();
  }

  // Until a round is saved the tiles are all that there is to see. After that they are shown on request.
  showTiles(job, progress) {
    if (job.job !== this.#job.job || !hasMap(job)) return;
    const { tiles, tileLegend } = this.parts;
    const hasLabels = this.#layers.length > 0;
    tiles.parentElement.hidden = !hasLabels || job.state !== "running";
    tileLegend.hidden = !progress?.picture || (hasLabels && !tiles.checked);
    if (tileLegend.hidden) return this.#tiles?.remove();
    const { done, working, picture } = progress;
    this.#tiles.setUrl(imageOf(picture, hasLabels)).addTo(this.map);
    tileLegend.replaceChildren(
      legendEntry({ name: `${number(done)} done`, colour: hasLabels ? [255, 255, 255] : COLOURS.d }),
      legendEntry({ name: `${number(working)} working`, colour: COLOURS.w }),
      legendEntry({ name: `${number(Math.max(0, job.tiles - done - working))} waiting`, colour: COLOURS["."] }),
    );
  }

  // The pixels of the grid that are on the screen.
  windowInView() {
    const view = this.map.getBounds();
    const { height, width } = this.#job.grid.shape;
    const top = Math.max(0, Math.floor(-view.getNorth() - SLACK_PIXELS));
    const left = Math.max(0, Math.floor(view.getWest() - SLACK_PIXELS));
    const bottom = Math.min(height, Math.ceil(-view.getSouth() + SLACK_PIXELS));
    const right = Math.min(width, Math.ceil(view.getEast() + SLACK_PIXELS));
    return { top, left, height: bottom - top, width: right - left };
  }

  #isLoading() {
    return this.#layers.some((layer) => layer.isLoading());
  }

  #open(job) {
    const { atlas, legend, tileLegend, gap, gapScale, shown, date } = this.parts;
    this.#job = job;
    this.#shown = { saved: 0 };
    this.#pointer = null;
    date.replaceChildren();
    date.parentElement.hidden = true;
    this.#layers.splice(0).forEach((layer) => layer.remove());
    this.#tiles?.remove();
    this.#showGuide();
    atlas.hidden = !hasMap(job);
    if (atlas.hidden) return;
    const { height, width } = job.grid.shape;
    const bounds = [[0, 0], [-height, width]];
    this.#tiles = L.imageOverlay("data:,", bounds, { className: "tiles" });
    gap.parentElement.hidden = gapScale.hidden = tileLegend.hidden = true;
    legend.replaceChildren();
    this.parts.place.textContent = "";
    this.parts.place.hidden = true;
    shown.textContent = `${number(height)} × ${number(width)} pixels. Labels appear once a round is saved.`;
    // `setMinZoom` would start an animation, which ends at the last job's centre.
    this.map.options.minZoom = Math.min(0, Math.floor(Math.log2(SIDE / Math.max(height, width))));
    this.map.invalidateSize().fitBounds(bounds, { animate: false });
  }

  #explain({ classes, goal, dates }) {
    const { legend, gap, date } = this.parts;
    date.replaceChildren(...dates.map((name) => element("option", { value: name }, name)));
    this.parts.place.hidden = false;
    date.selectedIndex = dates.length - 1;
    date.parentElement.hidden = !dates.length;
    gap.checked &&= goal === "label";
    gap.parentElement.hidden = goal !== "label";
    legend.replaceChildren(...classes.map(legendEntry));
    this.#showGuide();
  }

  // The last date is the default.
  #dateInQuery() {
    return this.date && this.date !== this.#shown.dates.at(-1) ? `&date=${encodeURIComponent(this.date)}` : "";
  }

  // The image is the same in every round, so it is loaded once.
  #showGuide() {
    const { guide, guideSwitch } = this.parts;
    const { job, height, width, guide_step_max: stepMax } = this.#shown;
    guideSwitch.hidden = !stepMax;
    this.#guide?.remove();
    this.#guide = null;
    if (stepMax && guide.checked) {
      const date = this.#dateInQuery();
      this.#guide = new Sketches({
        picture: (part) => photograph(`jobs/${job}/guide?${part}${date}`),
        bounds: [[0, 0], [-height, width]],
        minZoom: -Math.log2(stepMax),
        zIndex: 0,
      });
      this.#guide.on("tileerror", ({ error }) => (this.parts.guideNote.textContent = `No image: ${error.message}`));
      this.#guide.addTo(this.map);
    }
    this.#fadeLabels();
  }

  #fadeLabels() {
    const { guideNote, opacity } = this.parts;
    const isShown = this.#guide !== null && Math.round(this.map.getZoom()) >= this.#guide.options.minZoom;
    opacity.hidden = !isShown;
    guideNote.textContent = this.#guide && !isShown ? "Zoom in to see it." : "";
    this.#layers[0]?.setOpacity(isShown ? opacity.value : 1);
  }

  // The old layers stay until the new have loaded, so that the map does not blink.
  #show({ job, round, height, width, classes }) {
    const [date, sketches] = [this.#dateInQuery(), new Map()];
    const layer = (name, colourOf, opacity) => {
      const nothing = name === "labels" && classes.length > NOTHING ? null : NOTHING;
      const picture = async (part, { top, left, step }, canvas) => {
        const response = await request(`jobs/${job}/rounds/${round}/sketch?layer=${name}&${part}${date}`);
        const dots = new Uint8Array(await response.arrayBuffer());
        if (name === "labels" && canvas.isConnected) sketches.set(canvas, { dots, top, left, step });
        return coloured(dots, colourOf, { rows: (height - top) / step, columns: (width - left) / step }, nothing);
      };
      return new Sketches({ picture, opacity, bounds: [[0, 0], [-height, width]] });
    };
    const labels = layer("labels", (label) => classes[label].colour, 1);
    const gap = layer("gap", gapColour, 0.85);
    const old = this.#layers;
    this.#layers = this.parts.gap.checked ? [labels, gap] : [labels];
    labels.on("tileunload", ({ tile }) => sketches.delete(tile));
    labels.on("tileload", () => {
      this.#sketches = sketches;
      this.#showPlace();
    });
    labels.once("load", () => old.forEach((layer) => layer.remove()));
    labels.once("remove", () => old.forEach((layer) => layer.remove()));
    labels.once("tileerror", () => (this.#shown.saved = this.#shown.round = null));
    this.#layers.forEach((layer) => layer.addTo(this.map));
    this.#fadeLabels();
    this.parts.gapScale.hidden = !this.parts.gap.checked;
    this.parts.shown.textContent = `Round ${round}, ${height.toLocaleString("en")} × ${width.toLocaleString("en")} pixels`;
  }
}

function legendEntry({ name, colour }) {
  const swatch = element("i");
  swatch.style.background = `rgb(${colour.slice(0, 3)})`;
  return element("li", {}, swatch, name);
}
