// A job's reports, by round: what it is after on the left, and how far it is from the end on the right.

import { element, number, percent } from "./tables.js";

const COLOURS = ["#1f62b8", "#d1741b"];
const HEIGHT = 190;

// A chart shows those of its keys that the job reports.
const CHARTS = [
  { keys: ["bound", "score", "log_z_bound", "objective"], format: number, isLog: false },
  { keys: ["gap", "disagreement", "gradient"], format: percent, isLog: true },
];

export class Charts {
  #rounds = [];
  #plots = [];
  #isDue = false;

  constructor(box) {
    this.box = box;
    new ResizeObserver(() => this.#draw()).observe(box);
  }

  clear() {
    this.#plots.forEach(({ plot }) => plot.destroy());
    [this.#rounds, this.#plots] = [[], []];
    this.box.replaceChildren();
  }

  add(report) {
    this.#rounds.push(report);
    if (this.#isDue) return;
    this.#isDue = true;
    requestAnimationFrame(() => {
      this.#isDue = false;
      this.#draw();
    });
  }

  #draw() {
    if (!this.#rounds.length) return;
    if (!this.#plots.length) this.#plots = CHARTS.map((chart) => this.#make(chart));
    for (const { plot, frame, keys, isLog } of this.#plots) {
      const series = (key) => this.#rounds.map((report) => (isLog && !(report[key] > 0) ? null : report[key]));
      plot.setSize({ width: frame.clientWidth, height: HEIGHT });
      plot.setData([series("round"), ...keys.map(series)]);
    }
  }

  #make({ keys: known, format, isLog }) {
    const keys = known.filter((key) => key in this.#rounds[0]);
    const frame = this.box.appendChild(element("div"));
    const line = (key, place) => ({
      label: key.replaceAll("_", " "),
      stroke: COLOURS[place],
      width: 2,
      value: (_, value) => format(value),
    });
    const wholeRounds = [1, 2, 5].flatMap((step) => [1, 10, 100, 1e3, 1e4, 1e5].map((power) => step * power));
    const tick = (value) => (value == null ? "" : format(value));
    const widest = (_, labels) => 22 + 7 * Math.max(0, ...(labels ?? []).map((label) => label.length));
    const options = {
      width: frame.clientWidth,
      height: HEIGHT,
      series: [{ label: "round" }, ...keys.map(line)],
      scales: { x: { time: false, range: (_, from, to) => [from, Math.max(to, from + 1)] }, y: { distr: isLog ? 3 : 1 } },
      axes: [{ incrs: wholeRounds.sort((a, b) => a - b), size: 30 }, { values: (_, ticks) => ticks.map(tick), size: widest }],
    };
    return { plot: new uPlot(options, [[], ...keys.map(() => [])], frame), frame, keys, isLog };
  }
}
