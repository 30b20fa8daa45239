// Where the time of the cluster's threads goes, which is what rented machines are paid for.

import { coreTime, element, number } from "./tables.js";

const RECENT_SECONDS = 60;

// The nodes' names for the parts, as in the metric `seamline_thread_seconds_total`, with our words and colours.
const PARTS = {
  computing: ["Solving", "#17754a"],
  chores: ["Chores, such as sealing a round", "#7cc49a"],
  processor: ["Waiting for a processor", "#b3261e"],
  input: ["Waiting for input", "#e0801f"],
  handover: ["Waiting for the next task", "#d9b62c"],
  disk: ["Waiting for the disk", "#8a5a2b"],
  limits: ["Held back by memory or --max-cores", "#d06aa8"],
  logs: ["Waiting for logs to be saved or loaded", "#7a52b3"],
  borders: ["Waiting for borders", "#1f62b8"],
  round: ["Waiting for the round to end", "#7fb5e8"],
  no_work: ["Nothing to solve, as while publishing", "#cdd4dc"],
};

const wordsFor = (part) => PARTS[part] ?? [part, "#64707d"];

const sum = (values) => values.reduce((a, b) => a + b, 0);

// Adds up some maps from a part to its seconds.
function total(times) {
  const all = {};
  for (const [part, seconds] of times.flatMap(Object.entries)) all[part] = (all[part] ?? 0) + seconds;
  return all;
}

function swatch(part, style = {}) {
  const made = element("i", { title: wordsFor(part)[0] });
  Object.assign(made.style, { background: wordsFor(part)[1], ...style });
  return made;
}

// A bar of the parts, and in words those that have a percent or more, the largest first.
function breakdown(heading, times) {
  const whole = sum(Object.values(times));
  if (!whole) return [];
  const shares = Object.keys({ ...PARTS, ...times }).map((part) => [part, (100 * (times[part] ?? 0)) / whole]);
  const named = shares.filter(([, share]) => share >= 1).sort((a, b) => b[1] - a[1]);
  return [
    element("p", { className: "note" }, `${heading}: ${coreTime(whole)}`),
    element("div", { className: "bar" }, ...shares.map(([part, share]) => swatch(part, { width: `${share}%` }))),
    element("ul", {}, ...named.map(([part, share]) => element("li", {}, swatch(part), `${wordsFor(part)[0]} ${Math.round(share)}%`))),
  ];
}

export class Rent {
  // Each node's latest sample, by its address. One that has fallen silent keeps its last, since it was paid for.
  #samples = new Map();
  // The totals of the processes that have since started again.
  #former = {};
  // What each of the recent surveys has added, and when it came.
  #steps = [];

  constructor(box) {
    this.box = box;
  }

  take(resources) {
    const now = performance.now() / 1000;
    this.#steps = this.#steps.filter(({ time }) => now - time < RECENT_SECONDS);
    this.#steps.push({ time: now, added: total(resources.map((sample) => this.#note(sample))) });
    const always = total([this.#former, ...[...this.#samples.values()].map((sample) => sample.thread_seconds)]);
    const nodes = this.#samples.size === 1 ? "the node" : `the ${number(this.#samples.size)} nodes`;
    this.box.replaceChildren(
      ...breakdown("Lately, for up to a minute", total(this.#steps.map(({ added }) => added))),
      ...breakdown(`Since ${nodes} started`, always),
    );
    this.box.parentElement.hidden = !this.box.children.length;
  }

  // Gives what the node's threads have done since its last sample.
  #note(sample) {
    const last = this.#samples.get(sample.address);
    this.#samples.set(sample.address, sample);
    if (!last) return {};
    if (sample.up_seconds < last.up_seconds) {
      this.#former = total([this.#former, last.thread_seconds]);
      return sample.thread_seconds;
    }
    return Object.fromEntries(Object.entries(sample.thread_seconds).map(([part, seconds]) => [part, seconds - last.thread_seconds[part]]));
  }
}
