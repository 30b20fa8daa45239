// What the page can do besides looking: log in, cancel a job, and download labels.

import { LOGIN_KEY, login, ownPage, request } from "./api.js";
import { element, hasEnded, hasMap } from "./tables.js";

// The file is not compressed, and the browser holds all of it.
const DOWNLOAD_PIXELS_MAX = 8192 * 8192;

export async function logIn(token) {
  const response = await request("session", { method: "POST", headers: { Authorization: `Bearer ${token}` } });
  localStorage.setItem(LOGIN_KEY, await response.text());
}

export async function logOut() {
  await request("session", { method: "DELETE" });
  localStorage.removeItem(LOGIN_KEY);
}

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

  show(job, me) {
    // Another user may have logged in at another port since, with the same cookie.
    const { name, role } = login().name === me.name ? login() : {};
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
    if (height * width > DOWNLOAD_PIXELS_MAX) {
      throw new Error(`Zoom in to 64 megapixels or less, or get the whole map with: seamline fetch ${job} -o labels.tif`);
    }
    const response = await request(`jobs/${job}/map.tif?window=${top},${left},${height}x${width}`);
    const href = URL.createObjectURL(await response.blob());
    const download = `${name ?? job}-round-${response.headers.get("Seamline-Round")}-at-${top}-${left}.tif`;
    element("a", { href, download }).click();
    URL.revokeObjectURL(href);
  }
}
