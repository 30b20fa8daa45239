// Jobs and machines in words. Users choose the names in them, so all of it is set as text and none as markup.

export function element(tag, properties = {}, ...children) {
  const made = Object.assign(document.createElement(tag), properties);
  made.append(...children);
  return made;
}

export const percent = (gap) => (gap == null ? "–" : `${Number((100 * gap).toPrecision(3))}%`);

export const number = (value) => value?.toLocaleString("en", { maximumFractionDigits: 4 }) ?? "–";

const seconds = (time) => (time < 100 ? `${time.toFixed(time < 10 ? 2 : 0)} s` : `${(time / 60).toFixed(1)} min`);

function size(bytes) {
  const power = Math.min(4, Math.floor(Math.log2(Math.max(bytes, 1)) / 10));
  return `${Number((bytes / 1024 ** power).toPrecision(3))} ${["B", "KiB", "MiB", "GiB", "TiB"][power]}`;
}

// A job that is done goes by its ending, since only `converged` is a success.
const stateOf = (job) => job.done?.status ?? job.state;

const word = (state, tag = "span") => element(tag, { className: state }, state.replace("_", " "));

const cells = (...contents) => contents.map((content) => element("td", {}, ...[content].flat()));

const share = (used, all) => [element("meter", { max: all, value: used }), `${size(used)} of ${size(all)}`];

// Rows that have not changed stay, so that a click or a selection survives the next poll.
function fill(table, headings, rows) {
  const all = [element("tr", {}, ...headings.map((heading) => element("th", {}, heading))), ...rows];
  all.forEach((row, place) => {
    const old = table.children[place];
    if (!old) table.append(row);
    else if (!old.isEqualNode(row)) old.replaceWith(row);
  });
  while (table.children.length > all.length) table.lastChild.remove();
}

const hasEnded = (job) => ["done", "failed", "cancelled"].includes(job.state);

// The jobs at work come first, then the queue in its order, then the rest from the newest.
export function inOrder(jobs) {
  const having = (...states) => jobs.filter((job) => states.includes(job.state));
  return [...having("paused", "running", "publishing"), ...having("queued"), ...jobs.filter(hasEnded).reverse()];
}

export function showJobs(table, jobs, chosen) {
  const rows = inOrder(jobs).map((job) =>
    element(
      "tr",
      { className: job.job === chosen ? "chosen" : "" },
      ...cells(element("a", { href: `#${job.job}` }, job.job.slice(0, 8)), job.user, word(stateOf(job))),
      ...cells(job.saved_round, percent((job.done ?? job.report)?.gap), seconds(job.seconds)),
      element("td", { className: "wraps" }, job.model, ...(job.reason ? [element("small", {}, job.reason)] : [])),
    ),
  );
  fill(table, ["Job", "User", "State", "Round", "Gap", "Time", "Model"], rows);
}

export function showMachines(table, nodes, usage) {
  const usageOf = new Map(usage.map((node) => [node.address, node]));
  const rank = (node) => (!node.up ? 0 : usageOf.get(node.address)?.straggling ? 1 : node.leader ? 2 : 3);
  const sorted = nodes.toSorted((a, b) => rank(a) - rank(b) || a.name.localeCompare(b.name, "en", { numeric: true }));
  const rows = sorted.map((node) => {
    const used = usageOf.get(node.address);
    const work = used && [used.shards, used.copies, share(used.memory_bytes, node.memory_bytes), size(used.disk_bytes)];
    const pace = used?.shards ? seconds(used.round_seconds) : "";
    const state = word(["down", "straggling", "leader", "up"][rank(node)]);
    return element("tr", { title: node.machine }, ...cells(node.name, state, ...(work ?? ["", "", "", ""]), pace, node.engine));
  });
  fill(table, ["Node", "State", "Shards", "Copies", "Memory set aside", "Disk", "A round", "Engine"], rows);
}

export function showFigures(box, job) {
  const report = job.done ?? job.report ?? {};
  const figures = [
    ["State", word(stateOf(job), "b")],
    ["Saved round", element("b", {}, job.saved_round)],
    job.state === "running" && ["Next round", element("b", {}, `${Math.floor(100 * job.progress)}%`)],
    "gap" in report && ["Proven gap", element("b", {}, percent(report.gap))],
    ...Object.entries({ score: "Score", bound: "Bound", objective: "Objective", log_z_bound: "Bound on log Z" })
      .filter(([key]) => key in report)
      .map(([key, name]) => [name, element("b", {}, number(report[key]))]),
  ];
  box.replaceChildren(...figures.filter(Boolean).map((figure) => element("div", {}, ...figure)));
}
