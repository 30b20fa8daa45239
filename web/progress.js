// How far a running job's tiles have come in its next round. This is progress, and shows no label.

import { get } from "./api.js";
import { element } from "./tables.js";

// By the letters of the node's picture: done, working and waiting. Over labels, a tile that is done is left clear.
export const COLOURS = { d: [104, 178, 139, 255], w: [240, 140, 20, 255], ".": [205, 212, 220, 255] };
const COLOURS_OVER_LABELS = { d: [0, 0, 0, 0], w: [240, 140, 20, 255], ".": [235, 238, 242, 200] };

// The tiles `done` and `working` in the `round`, and their `picture`; or null.
export async function progressOf(job) {
  return job.state === "running" ? get(`jobs/${job.job}/progress`).catch(() => null) : null;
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
