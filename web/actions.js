// What the page can do besides looking: cancel a job, and download labels.

import { download, ownPage, request } from "./api.js";
import { element, hasEnded, hasMap } from "./tables.js";

// The file is not compressed, and the browser holds all of it.
const DOWNLOAD_PIXELS_MAX = 8192 * 8192;

export class Actions {
  #job = null;

  constructor(parts, atlas) {
    this.parts = parts;
    this.atlas = atlas;
    parts.cancel.onclick = () => this.#askToConfirm(true);
    parts.keep.onclick = () => this.#askToConfirm(false);
    parts.confirm.onclick = () => this.#attempt(() => this.#cancel());
    parts.download.onclick = () => this.#attempt(() => this.#download());
    atlas.map.on("zoomstart", () => (parts.outcome.textContent = ""));
  }

  show(job, { name, role }) {
    const mayCancel = !hasEnded(job) && (role === "operator" || (role === "user" && name === job.user));
    if (job.job !== this.#job?.job) this.parts.outcome.textContent = "";
    if (job.job !== this.#job?.job || !mayCancel) this.#askToConfirm(false);
    this.#job = job;
    this.parts.cancel.hidden = !mayCancel;
    this.parts.download.hidden = !(job.goal === "label" && hasMap(job) && job.saved_round > 0);
  }

  // The button stays where it is, and the question opens below it, so that a second click cannot answer it.
  #askToConfirm(isAsked) {
    this.parts.cancel.disabled = isAsked;
    this.parts.cancelling.hidden = !isAsked;
    this.parts.question.textContent = isAsked ? `Cancel job ${this.#job.job.slice(0, 8)} of ${this.#job.user}?` : "";
    if (isAsked) this.parts.keep.focus();
  }

  async #attempt(action) {
    this.parts.outcome.textContent = "";
    await action().catch((error) => (this.parts.outcome.textContent = error.message));
  }

  async #cancel() {
    this.#askToConfirm(false);
    await request(`jobs/${this.#job.job}/cancel`, { method: "POST", headers: ownPage() });
  }

  async #download() {
    const { job, name } = this.#job;
    const { top, left, height, width } = this.atlas.windowInView();
    const { date } = this.atlas;
    if (height <= 0 || width <= 0) throw new Error("No part of the map is in view.");
    if (height * width > DOWNLOAD_PIXELS_MAX) {
      const command = `seamline fetch ${job} --cluster https://${location.host} --token-file FILE -o ${date ? "'{date}.tif'" : "labels.tif"}`;
      throw new Error(`Zoom in to 64 megapixels or less, or get the whole map with: ${command}`);
    }
    const button = this.parts.download;
    const words = button.textContent;
    const showShare = (share) => (button.textContent = `Downloading: ${Math.floor(100 * share)}%`);
    button.disabled = true;
    showShare(0);
    try {
      const query = new URLSearchParams({ window: `${top},${left},${height}x${width}`, gzip: true, ...(date && { date }) });
      const { blob, headers } = await download(`jobs/${job}/map.tif?${query}`, showShare);
      const href = URL.createObjectURL(blob);
      const parts = [name ?? job, date, "round", headers.get("Seamline-Round"), "at", `${top}-${left}`];
      element("a", { href, download: `${parts.filter(Boolean).join("-")}.tif` }).click();
      URL.revokeObjectURL(href);
    } finally {
      button.disabled = false;
      button.textContent = words;
    }
  }
}
