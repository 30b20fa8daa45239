// The best saved round of a job, to pan and zoom. A node sends one byte a dot, and the colours are put on here.

import { get, request } from "./api.js";
import { element } from "./tables.js";

const SIDE = 256;
const NOTHING = 255;

// From white through orange to dark red, as in the scale beside the map.
const GAP_STOPS = [[255, 255, 255], [253, 176, 74], [140, 10, 45]];

function gapColour(shade) {
  const [from, to] = shade < 127 ? GAP_STOPS : GAP_STOPS.slice(1);
  const way = shade < 127 ? shade / 127 : (shade - 127) / 127;
  return from.map((value, channel) => value + way * (to[channel] - value));
}

// At zoom 0 a dot is a pixel of the grid, and at each zoom below it twice as many.
const Sketches = L.GridLayer.extend({
  options: { minZoom: -32, maxNativeZoom: 0, updateWhenZooming: false, keepBuffer: 1 },

  createTile({ x, y, z }, done) {
    const { path, layer, colourOf } = this.options;
    const canvas = element("canvas", { width: SIDE, height: SIDE });
    const step = 2 ** -z;
    const paint = async () => {
      const response = await request(`${path}?layer=${layer}&top=${y * SIDE * step}&left=${x * SIDE * step}&step=${step}`);
      const image = new ImageData(SIDE, SIDE);
      new Uint8Array(await response.arrayBuffer()).forEach((value, dot) => {
        if (value !== NOTHING) image.data.set([...colourOf(value), 255], 4 * dot);
      });
      canvas.getContext("2d").putImageData(image, 0, 0);
    };
    paint().then(() => done(null, canvas), (error) => done(error, canvas));
    return canvas;
  },
});

export class Atlas {
  #layers = [];
  #shown = {};
  #isBusy = false;
  #mapless = null;

  constructor(parts) {
    this.parts = parts;
    this.map = L.map(parts.map, { crs: L.CRS.Simple, maxZoom: 4, zoomSnap: 0, attributionControl: false });
    parts.gap.onchange = () => this.#show(this.#shown);
  }

  // Brings the map up to date, unless it is still loading: a fast job must not starve it.
  async follow(job) {
    const isSameJob = job.job === this.#shown.job;
    const isCurrent = isSameJob ? job.saved_round === this.#shown.saved || this.#isLoading() : job.job === this.#mapless;
    if (this.#isBusy || isCurrent) return;
    this.#isBusy = true;
    try {
      const best = await get(`jobs/${job.job}/map`);
      const isNew = !isSameJob || best.round !== this.#shown.round;
      this.#mapless = null;
      this.#shown = { ...best, job: job.job, saved: job.saved_round };
      if (!isSameJob) this.#open(best);
      if (isNew) this.#show(this.#shown);
    } catch (error) {
      // It has no result yet, or will never have one that is a grid.
      if (!isSameJob) [this.parts.atlas.hidden, this.#shown] = [true, {}];
      if (error.kind === "invalid") this.#mapless = job.job;
    } finally {
      this.#isBusy = false;
    }
  }

  #isLoading() {
    return this.#layers.some((layer) => layer.isLoading());
  }

  #open({ height, width, classes, goal }) {
    const { atlas, legend, gap } = this.parts;
    this.#layers.splice(0).forEach((layer) => layer.remove());
    atlas.hidden = false;
    gap.checked &&= goal === "label";
    gap.parentElement.hidden = goal !== "label";
    legend.replaceChildren(...classes.map(legendEntry));
    this.map.invalidateSize().setMinZoom(Math.min(0, Math.floor(Math.log2(SIDE / Math.max(height, width)))));
    this.map.fitBounds([[0, 0], [-height, width]], { animate: false });
  }

  // The old layers stay until the new have loaded, so that the map does not blink.
  #show({ job, round, height, width, classes }) {
    const common = { path: `jobs/${job}/rounds/${round}/sketch`, bounds: [[0, 0], [-height, width]] };
    const labels = new Sketches({ ...common, layer: "labels", colourOf: (label) => classes[label].colour });
    const gap = new Sketches({ ...common, layer: "gap", colourOf: gapColour, opacity: 0.85 });
    const old = this.#layers;
    this.#layers = this.parts.gap.checked ? [labels, gap] : [labels];
    labels.once("load", () => old.forEach((layer) => layer.remove()));
    labels.once("remove", () => old.forEach((layer) => layer.remove()));
    labels.once("tileerror", () => (this.#shown.saved = this.#shown.round = null));
    this.#layers.forEach((layer) => layer.addTo(this.map));
    this.parts.gapScale.hidden = !this.parts.gap.checked;
    this.parts.shown.textContent = `Round ${round}, ${height.toLocaleString("en")} × ${width.toLocaleString("en")} pixels`;
  }
}

function legendEntry({ name, colour }) {
  const swatch = element("i");
  swatch.style.background = `rgb(${colour})`;
  return element("li", {}, swatch, name);
}
