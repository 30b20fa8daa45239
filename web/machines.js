// The nodes, of which there may be a thousand: how many are well, and a table that begins with those that are not.

import { cells, element, fill, number, seconds, size, word } from "./tables.js";

const ROWS_MAX = 50;

// The worst first. A silent node is one that the leader still counts on, but that has not answered the serving node.
const STATES = ["down", "silent", "unknown", "straggling", "leader", "up"];

const byName = new Intl.Collator("en", { numeric: true }).compare;

// What orders nodes of the same state, the least first.
const ORDERS = {
  name: () => 0,
  slowest: (node) => -(node.usage?.round_seconds ?? 0),
  idlest: (node) => (node.sample?.busy ?? Infinity) / node.threads,
  fullest: (node) => -(node.sample?.resident_bytes ?? 0) / node.memory_bytes,
};

const share = (used, all) => [element("meter", { max: all, value: used }), `${size(used)} of ${size(all)}`];

const cores = (busy, threads) => [element("meter", { max: threads, value: busy }), `${busy.toFixed(1)} of ${threads}`];

function row({ name, machine, state, threads, memory_bytes: memory, engine, usage, sample }) {
  const { busy, resident_bytes: resident } = sample ?? {};
  const real = [busy == null ? "" : cores(busy, threads), resident == null ? "" : share(resident, memory)];
  const work = usage ? [usage.shards, usage.copies, size(usage.memory_bytes), size(usage.disk_bytes)] : ["", "", "", ""];
  const pace = usage?.shards ? seconds(usage.round_seconds) : "";
  return element("tr", { title: machine }, ...cells(name, word(state), ...real, ...work, pace, engine));
}

export class Machines {
  #members = [];
  #usage = new Map();
  // Each answering node's last sample of its resources, with the cores that it kept busy since the one before.
  #samples = null;

  constructor(parts) {
    this.parts = parts;
    parts.search.oninput = parts.order.oninput = () => this.#show();
  }

  get count() {
    return this.#members.length;
  }

  takeUsage(usage) {
    this.#usage = new Map(usage.map((node) => [node.address, node]));
  }

  // `resources` is null if the nodes could not be asked.
  take(members, resources) {
    this.#members = members;
    this.#samples = resources && new Map(resources.map((sample) => [sample.address, this.#withLoad(sample)]));
    this.#show();
  }

  // Such as "4 of 6 nodes are up, 2 silent".
  summary() {
    const states = this.#nodes().map((node) => node.state);
    const count = (...wanted) => states.filter((state) => wanted.includes(state)).length;
    const others = STATES.slice(0, 3).filter((state) => count(state));
    const up = `${number(count("straggling", "leader", "up"))} of ${number(states.length)} nodes are up`;
    return [up, ...others.map((state) => `${number(count(state))} ${state}`)].join(", ");
  }

  #withLoad(sample) {
    const last = this.#samples?.get(sample.address);
    const passed = sample.up_seconds - last?.up_seconds;
    if (passed === 0) return last;
    return { ...sample, busy: passed > 0 ? (sample.cpu_seconds - last.cpu_seconds) / passed : null };
  }

  #nodes() {
    const hasLeader = this.#members.some((member) => member.leader && member.up);
    return this.#members.map((member) => {
      const node = { ...member, usage: this.#usage.get(member.address), sample: this.#samples?.get(member.address) };
      return { ...node, state: hasLeader ? this.#stateUnderLeader(node) : this.#stateWithoutLeader(node) };
    });
  }

  #stateUnderLeader(node) {
    if (!node.up) return "down";
    if (this.#samples && !node.sample) return "silent";
    if (node.usage?.straggling) return "straggling";
    return node.leader ? "leader" : "up";
  }

  #stateWithoutLeader(node) {
    if (node.up || node.sample) return "up";
    return this.#samples ? "down" : "unknown";
  }

  #show() {
    const { table, note, search, order } = this.parts;
    const [wanted, measure] = [search.value.trim().toLowerCase(), ORDERS[order.value]];
    const nodes = this.#nodes().filter((node) => [node.name, node.machine, node.role, node.state].join(" ").toLowerCase().includes(wanted));
    nodes.sort((a, b) => STATES.indexOf(a.state) - STATES.indexOf(b.state) || measure(a) - measure(b) || byName(a.name, b.name));
    fill(table, ["Node", "State", "Cores busy", "Memory", "Shards", "Copies", "Set aside", "Disk", "A round", "Engine"], nodes.slice(0, ROWS_MAX).map(row));
    note.hidden = nodes.length > 0 && nodes.length <= ROWS_MAX;
    note.textContent = nodes.length ? `These are the first ${ROWS_MAX} of ${number(nodes.length)}. Search for any other.` : "No node matches.";
  }
}
