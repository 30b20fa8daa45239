// Jobs and machines in words. Users choose the names in them, so all of it is set as text and none as markup.

export function element(tag, properties = {}, ...children) {
  const made = Object.assign(document.createElement(tag), properties);
  made.append(...children);
  return made;
}

/** A report with the gap and the score of the map that is written, which differ once small patches are merged. */
const ofMap = (report) => ("written_gap" in report ? { ...report, gap: report.written_gap, score: report.written_score } : report);

export const percent = (gap) => (gap == null ? "–" : `${Number((100 * gap).toPrecision(3))}%`);

export const number = (value) => value?.toLocaleString("en", { maximumFractionDigits: 4 }) ?? "–";

function seconds(time) {
  if (time < 100) return `${time.toFixed(time < 10 ? 2 : 0)} s`;
  return time < 6000 ? `${(time / 60).toFixed(1)} min` : `${(time / 3600).toFixed(1)} h`;
}

const date = (job) => new Date(1000 * job.submitted).toLocaleString("en-GB", { day: "numeric", month: "short", hour: "2-digit", minute: "2-digit" });

// From a job's submission to its last round, or to now if it has not ended.
const elapsed = (job) => (hasEnded(job) ? job.seconds : Math.max(job.seconds, Date.now() / 1000 - job.submitted));

// An update solves only a few tiles. Its settings have a labeling's as their `config`, beside its `plan`.
const isUpdate = (job) => "config" in job.settings;

export const hasMap = (job) => Boolean(job.grid) && !isUpdate(job);

export function about(job) {
  const { config, plan, ...others } = job.settings;
  const settings = Object.entries(isUpdate(job) ? { ...others, ...config } : job.settings).map(([name, value]) => `${name} ${value}`);
  const shared = job.shared_with.length ? ` · shared with ${job.shared_with.join(", ").replace("*", "all users")}` : "";
  const update = isUpdate(job) ? "\nThis is an update, so its labels are only in the map that it updates." : "";
  return `${job.goal} ${job.model} · job ${job.job} of ${job.user}, ${date(job)}${shared}\n${settings.join(" · ")}${update}`;
}

function size(bytes) {
  const power = Math.min(4, Math.floor(Math.log2(Math.max(bytes, 1)) / 10));
  return `${Number((bytes / 1024 ** power).toPrecision(3))} ${["B", "KiB", "MiB", "GiB", "TiB"][power]}`;
}

// A job that is done goes by its ending, since only `converged` is a success. One that has its answer may still fail to publish it.
const stateOf = (job) => (job.state === "done" && job.done ? job.done.status : job.state);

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

export const hasEnded = (job) => ["done", "failed", "cancelled"].includes(job.state);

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
      ...cells(element("a", { href: `#${job.job}` }, job.job.slice(0, 8))),
      element(
        "td",
        { className: "wraps" },
        element("b", {}, job.name ?? ""),
        element("span", { className: "model" }, job.model),
        ...(job.reason ? [element("small", {}, job.reason)] : []),
      ),
      ...cells(job.user, word(stateOf(job)), job.saved_round, percent(ofMap(job.done ?? job.report ?? {}).gap), seconds(elapsed(job)), date(job)),
    ),
  );
  fill(table, ["Job", "Name and model", "User", "State", "Round", "Gap", "Time", "Submitted"], rows);
}

// Each node's last sample of its resources, with the cores that it kept busy since the one before.
const samples = new Map();

function withLoad(sample) {
  const last = samples.get(sample.address);
  const passed = sample.up_seconds - last?.up_seconds;
  if (passed === 0) return last;
  const busy = passed > 0 ? (sample.cpu_seconds - last.cpu_seconds) / passed : null;
  samples.set(sample.address, { ...sample, busy });
  return samples.get(sample.address);
}

const cores = (busy, threads) => [element("meter", { max: threads, value: busy }), `${busy.toFixed(1)} of ${threads}`];

export function showMachines(table, nodes, usage, resources) {
  const resourcesOf = new Map(resources.map((sample) => [sample.address, withLoad(sample)]));
  const usageOf = new Map(usage.map((node) => [node.address, node]));
  const rank = (node) => (!node.up ? 0 : usageOf.get(node.address)?.straggling ? 1 : node.leader ? 2 : 3);
  const sorted = nodes.toSorted((a, b) => rank(a) - rank(b) || a.name.localeCompare(b.name, "en", { numeric: true }));
  const rows = sorted.map((node) => {
    const used = usageOf.get(node.address);
    const work = used && [used.shards, used.copies, size(used.memory_bytes), size(used.disk_bytes)];
    const { busy, resident_bytes: resident } = resourcesOf.get(node.address) ?? {};
    const real = [busy == null ? "" : cores(busy, node.threads), resident == null ? "" : share(resident, node.memory_bytes)];
    const pace = used?.shards ? seconds(used.round_seconds) : "";
    const state = word(["down", "straggling", "leader", "up"][rank(node)]);
    return element("tr", { title: node.machine }, ...cells(node.name, state, ...real, ...(work ?? ["", "", "", ""]), pace, node.engine));
  });
  fill(table, ["Node", "State", "Cores busy", "Memory", "Shards", "Copies", "Set aside", "Disk", "A round", "Engine"], rows);
}

// The pace of the round under way, and the time that the rest of it would take at that pace.
function paceFigures(job, { round, done, tilesPerSecond }) {
  const pixelsPerTile = job.grid && (job.grid.shape.height * job.grid.shape.width) / job.tiles;
  const rate = (value, unit) => `${number(Number(value.toPrecision(3)))} ${unit}/s`;
  const throughput = job.grid ? rate((tilesPerSecond * pixelsPerTile) / 1e6, "Mpx") : rate(tilesPerSecond, "tiles");
  return [
    ["Throughput", element("b", {}, throughput)],
    [`Left of round ${round}`, element("b", {}, `about ${seconds((job.tiles - done) / tilesPerSecond)}`)],
  ];
}

export function showFigures(box, job, progress) {
  const solved = job.done ?? job.report ?? {};
  const report = ofMap(solved);
  const figures = [
    ["State", word(stateOf(job), "b")],
    ["Elapsed", element("b", {}, seconds(elapsed(job)))],
    ["Saved round", element("b", {}, job.saved_round)],
    job.state === "running" && ["Next round", element("b", {}, `${Math.floor(100 * job.progress)}%`)],
    ...(progress?.tilesPerSecond ? paceFigures(job, progress) : []),
    "gap" in report && ["Proven gap", element("b", {}, percent(report.gap))],
    "written_gap" in solved && ["Before merging", element("b", {}, percent(solved.gap))],
    ...Object.entries({ score: "Score", bound: "Bound", objective: "Objective", log_z_bound: "Bound on log Z" })
      .filter(([key]) => key in report)
      .map(([key, name]) => [name, element("b", {}, number(report[key]))]),
  ];
  box.replaceChildren(...figures.filter(Boolean).map((figure) => element("div", {}, ...figure)));
}
