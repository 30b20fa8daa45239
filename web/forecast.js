// How long a job has left. It has three phases with paces of their own: round 1, which reads the input, the later
// rounds, and publishing. journal/a-page-for-a-country.md says how far off the number of rounds can be.

import { configOf, elapsed, number, seconds } from "./tables.js";

// The pace is that of the latest fifth of the job's life, and at least of so many seconds. So the forecast follows a
// change of the cluster, and yet does not follow every sea and town.
const PACE_SECONDS_MIN = 30;
const PACE_SHARE = 1 / 5;

// Progress is told in bursts, so a shorter look says little.
const WATCH_SECONDS_MIN = 2;

// The nodes count the quick opening of the tiles as this part of round 1.
const OPENING_SHARE = 0.1;

function phaseOf(job) {
  if (job.state === "publishing") return { name: "publishing", position: job.output?.progress ?? 0 };
  if (job.state !== "running") return { name: "none", position: 0 };
  if (job.saved_round) return { name: "rounds", position: job.saved_round + job.progress };
  if (job.progress <= OPENING_SHARE) return { name: "none", position: 0 };
  return { name: "first round", position: (job.progress - OPENING_SHARE) / (1 - OPENING_SHARE) };
}

// A gap falls fastest at first, so that its mean rate so far promises half of the rounds that it then takes.
const SLOWING = 2;

// The rounds until a distance, such as the gap, is down to the tolerance. They are infinite until it has shrunk.
function roundsLeft(distances, tolerance) {
  const least = distances.reduce((a, b) => Math.min(a, b), Infinity);
  if (least <= tolerance) return 1;
  if (!(least < distances[0])) return Infinity;
  const rate = Math.log(distances[0] / least) / (distances.length - 1);
  return SLOWING * Math.ceil(Math.log(least / tolerance) / rate);
}

const roughly = (time) => (time < 10 ? `${Math.max(1, Math.round(time))} s` : seconds(time));

export class Forecast {
  #distances = [];
  #phase = null;
  #samples = [];

  addRound(report) {
    const distance = report.gap ?? report.disagreement;
    if (distance != null) this.#distances.push(Math.max(distance, report.gradient ?? 0));
  }

  // Notes how far the job has come, and gives its figures, each as a name, a value and perhaps a remark.
  figures(job) {
    const { name, position } = phaseOf(job);
    const pace = this.#pace(name, position, Math.max(PACE_SECONDS_MIN, PACE_SHARE * elapsed(job)));
    if (!(pace > 0)) return [];
    if (name === "publishing") return [["Time left", `about ${roughly((1 - position) / pace)}`]];
    if (name === "rounds") return [["A round", seconds(1 / pace)], ["Time left", ...this.#restOfRounds(job, position, pace)]];
    const [amount, unit] = job.grid ? [(job.grid.shape.height * job.grid.shape.width) / 1e6, "Mpx"] : [job.tiles, "tiles"];
    return [
      ["Throughput", `${number(Number((amount * pace).toPrecision(3)))} ${unit}/s`],
      ["Time left", `over ${roughly((1 - position) / pace)}`, "Left of round 1. More rounds may follow"],
    ];
  }

  #restOfRounds(job, position, pace) {
    const { tolerance, max_rounds: roundsMax } = configOf(job);
    const timeUntil = (round) => roughly((round - position) / pace);
    const last = this.#distances.length + roundsLeft(this.#distances, tolerance);
    const then = job.output ? ", and then publishing" : "";
    if (last < roundsMax) {
      const round = Math.max(last, job.saved_round + 1);
      return [`about ${timeUntil(round)}`, `Until about round ${number(round)}${then}`];
    }
    if (!roundsMax || this.#distances.length < 2) return ["not known yet"];
    return [`up to ${timeUntil(roundsMax)}`, `Until the limit of ${number(roundsMax)} rounds${then}`];
  }

  // In positions a second. Lost work moves a job backwards, and the pace before that says nothing.
  #pace(phase, position, span) {
    const now = performance.now() / 1000;
    if (phase !== this.#phase || position < this.#samples.at(-1).position) this.#samples = [];
    this.#phase = phase;
    this.#samples.push({ time: now, position });
    while (this.#samples.length > 2 && now - this.#samples[1].time > span) this.#samples.shift();
    const [first] = this.#samples;
    return now - first.time < WATCH_SECONDS_MIN ? 0 : (position - first.position) / (now - first.time);
  }
}
