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
async function sketch(path, colourOf, { rows, columns }, nothing) {
  const image = new ImageData(SIDE, SIDE);
  new Uint8Array(await (await request(path)).arrayBuffer()).forEach((value, dot) => {
    if (value !== nothing && Math.floor(dot / SIDE) < rows && dot % SIDE < columns) image.data.set([...colourOf(value), 255], 4 * dot);
  });
  return image;
}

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
      const image = await this.options.picture(`top=${top}&left=${left}&step=${step}`, { top, left, step });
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

  constructor(parts) {
    this.parts = parts;
    this.map = L.map(parts.map, { crs: L.CRS.Simple, maxZoom: 4, zoomSnap: 0, attributionControl: false });
    parts.gap.onchange = () => this.#show(this.#shown);
    parts.guide.onchange = () => this.#showGuide();
    parts.opacity.oninput = () => this.#fadeLabels();
    this.map.on("zoomend", () => this.#fadeLabels());
    this.map.on("mousemove click", ({ latlng }) => this.#showPlace(-latlng.lat, latlng.lng));
    parts.address.onfocus = () => parts.address.select();
  }

  #showPlace(row, column) {
    const { transform, height, width } = this.#shown;
    const lines = [`Row ${number(Math.floor(row))}`, `Column ${number(Math.floor(column))}`];
    if (transform) {
      const [x, a, b, y, d, e] = transform;
      const digits = Math.min(12, Math.max(0, Math.ceil(-Math.log10(Math.hypot(a, d))) + 1));
      lines.push(`x ${(x + a * column + b * row).toFixed(digits)}`, `y ${(y + d * column + e * row).toFixed(digits)}`);
    }
    const isInside = row >= 0 && row < height && column >= 0 && column < width;
    this.parts.place.textContent = isInside ? lines.join("\n") : "";
  }

  // Brings the labels up to date, unless they are still loading: a fast job must not starve them.
  async follow(job) {
    if (job.job !== this.#job?.job) this.#open(job);
    const { address } = this.parts;
    const href = new URL(`v1/jobs/${job.job}/map.tif`, location).href;
    if (address.value !== href) address.value = href;
    address.parentElement.hidden = !(job.state === "done" && job.goal === "label");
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
    const { atlas, legend, tileLegend, gap, gapScale, shown } = this.parts;
    this.#job = job;
    this.#shown = { saved: 0 };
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
    shown.textContent = `${number(height)} × ${number(width)} pixels. Labels appear once a round is saved.`;
    // `setMinZoom` would start an animation, which ends at the last job's centre.
    this.map.options.minZoom = Math.min(0, Math.floor(Math.log2(SIDE / Math.max(height, width))));
    this.map.invalidateSize().fitBounds(bounds, { animate: false });
  }

  #explain({ classes, goal }) {
    const { legend, gap } = this.parts;
    gap.checked &&= goal === "label";
    gap.parentElement.hidden = goal !== "label";
    legend.replaceChildren(...classes.map(legendEntry));
    this.#showGuide();
  }

  // The image is the same in every round, so it is loaded once.
  #showGuide() {
    const { guide, guideSwitch } = this.parts;
    const { job, height, width, guide_step_max: stepMax } = this.#shown;
    guideSwitch.hidden = !stepMax;
    this.#guide?.remove();
    this.#guide = null;
    if (stepMax && guide.checked) {
      this.#guide = new Sketches({
        picture: (part) => photograph(`jobs/${job}/guide?${part}`),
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
    const layer = (name, colourOf, opacity) => {
      const nothing = name === "labels" && classes.length > NOTHING ? null : NOTHING;
      const picture = (part, { top, left, step }) => {
        const inside = { rows: (height - top) / step, columns: (width - left) / step };
        return sketch(`jobs/${job}/rounds/${round}/sketch?layer=${name}&${part}`, colourOf, inside, nothing);
      };
      return new Sketches({ picture, opacity, bounds: [[0, 0], [-height, width]] });
    };
    const labels = layer("labels", (label) => classes[label].colour, 1);
    const gap = layer("gap", gapColour, 0.85);
    const old = this.#layers;
    this.#layers = this.parts.gap.checked ? [labels, gap] : [labels];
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
