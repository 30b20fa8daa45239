// How far a running job's tiles have come in its next round, and how fast. This is progress, and shows no label.

import { get } from "./api.js";
import { element } from "./tables.js";

// The pace is measured over this many of the latest seconds, so that the estimate follows a change in the cluster.
const PACE_SECONDS = 30;

// By the letters of the node's picture: done, working and waiting. Over labels, a tile that is done is left clear.
export const COLOURS = { d: [104, 178, 139, 255], w: [240, 140, 20, 255], ".": [205, 212, 220, 255] };
const COLOURS_OVER_LABELS = { d: [0, 0, 0, 0], w: [240, 140, 20, 255], ".": [235, 238, 242, 200] };

export class Progress {
  #round = null;
  #samples = [];

  // Gives the tiles `done` and `working` in the `round`, their `picture` and the `tilesPerSecond`; or null.
  async of(job) {
    const progress = job.state === "running" ? await get(`jobs/${job.job}/progress`).catch(() => null) : null;
    if (!progress) return null;
    const now = performance.now() / 1000;
    const round = `${job.job} ${progress.round}`;
    if (round !== this.#round) this.#samples = [];
    this.#round = round;
    this.#samples = this.#samples.filter(({ time }) => now - time < PACE_SECONDS);
    this.#samples.push({ time: now, done: progress.done });
    const [first] = this.#samples;
    const tilesPerSecond = progress.done > first.done ? (progress.done - first.done) / (now - first.time) : null;
    return { ...progress, tilesPerSecond };
  }
}

// An image with a dot for each letter.
export function imageOf(picture, isOverLabels) {
  const colours = isOverLabels ? COLOURS_OVER_LABELS : COLOURS;
  const image = new ImageData(picture[0].length, picture.length);
  [...picture.join("")].forEach((letter, dot) => image.data.set(colours[letter], 4 * dot));
  const canvas = element("canvas", { width: image.width, height: image.height });
  canvas.getContext("2d").putImageData(image, 0, 0);
  return canvas.toDataURL();
}
