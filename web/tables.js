// Jobs in words, and the makings of a table. Users choose the names in them, so all of it is set as text and none as markup.

export function element(tag, properties = {}, ...children) {
  const made = Object.assign(document.createElement(tag), properties);
  made.append(...children);
  return made;
}

/** A report with the gap and the score of the map that is written, which differ once small patches are merged. */
const ofMap = (report) => ("written_gap" in report ? { ...report, gap: report.written_gap, score: report.written_score } : report);

export const percent = (gap) => (gap == null ? "–" : `${Number((100 * gap).toPrecision(3))}%`);

export const number = (value) => value?.toLocaleString("en", { maximumFractionDigits: 4 }) ?? "–";

export function seconds(time) {
  if (time < 100) return `${time.toFixed(time < 10 ? 2 : 0)} s`;
  return time < 6000 ? `${(time / 60).toFixed(1)} min` : `${(time / 3600).toFixed(1)} h`;
}

export function coreTime(time) {
  const [value, unit] = time < 3600 ? [time, "seconds"] : [time / 3600, "hours"];
  return `${number(Number(value.toPrecision(3)))} core-${unit}`;
}

const DATES = new Intl.DateTimeFormat("en-GB", { day: "numeric", month: "short", hour: "2-digit", minute: "2-digit" });

const date = (job) => DATES.format(1000 * job.submitted);

// From a job's submission to its end, or to now if it has not ended.
export const elapsed = (job) => Math.max(job.seconds, hasEnded(job) ? (job.ended_after_seconds ?? 0) : Date.now() / 1000 - job.submitted);

// An update solves only a few tiles. Its settings have a labeling's as their `config`, beside its `plan`.
const isUpdate = (job) => "config" in job.settings;

export const configOf = (job) => job.settings.config ?? job.settings;

export const hasMap = (job) => Boolean(job.grid) && !isUpdate(job) && (job.saved_round > 0 || !hasEnded(job));

function aboutUpdate(job) {
  const { changed_pixels: pixels, extent } = job.done?.update ?? {};
  const place = extent ? `, all in the window ${extent.top},${extent.left},${extent.height}x${extent.width}` : "";
  const changes = pixels == null ? "" : ` Pixels with a new label: ${number(pixels)}${place}.`;
  return `\nThis is an update, so its labels are only in the map that it updates.${changes}`;
}

export function about(job) {
  const { config, plan, ...others } = job.settings;
  const text = (value) => (typeof value === "object" ? JSON.stringify(value) : value);
  const settings = Object.entries(isUpdate(job) ? { ...others, ...config } : job.settings).map(([name, value]) => `${name} ${text(value)}`);
  const shared = job.shared_with.length ? ` · shared with ${job.shared_with.join(", ").replace("*", "all users")}` : "";
  const update = isUpdate(job) ? aboutUpdate(job) : "";
  return `${job.goal} ${job.model} · job ${job.job} of ${job.user}, ${date(job)}${shared}\n${settings.join(" · ")}${update}`;
}

export function size(bytes) {
  const power = Math.min(4, Math.floor(Math.log2(Math.max(bytes, 1)) / 10));
  return `${Number((bytes / 1024 ** power).toPrecision(3))} ${["B", "KiB", "MiB", "GiB", "TiB"][power]}`;
}

// A job that is done goes by its ending, since only `converged` is a success. One that has its answer may still fail to publish it.
const stateOf = (job) => (job.state === "done" && job.done ? job.done.status : job.state);

export const word = (state, tag = "span") => element(tag, { className: state }, state.replace("_", " "));

export const cells = (...contents) => contents.map((content) => element("td", {}, ...[content].flat()));

// Rows that have not changed stay, so that a click or a selection survives the next poll.
export function fill(table, headings, rows) {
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

// What a job that is done has cost.
function costFigures({ core_seconds: coreSeconds, requests }) {
  return [
    coreSeconds && ["Solving", coreTime(coreSeconds)],
    requests && ["Requests to stores", `${number(requests.reads)} reads, ${number(requests.writes)} writes`],
  ];
}

export function showFigures(box, job, forecast) {
  const solved = job.done ?? job.report ?? {};
  const report = ofMap(solved);
  const figures = [
    ["State", word(stateOf(job), "b")],
    ["Elapsed", seconds(elapsed(job))],
    ["Saved round", job.saved_round],
    job.state === "running" && ["Next round", `${Math.floor(100 * job.progress)}%`],
    job.state === "publishing" && job.output && ["Written", `${Math.round(100 * job.output.progress)}%`],
    "gap" in report && ["Proven gap", percent(report.gap)],
    "written_gap" in solved && ["Before merging", percent(solved.gap)],
    ...Object.entries({ score: "Score", bound: "Bound", objective: "Objective", log_z_bound: "Bound on log Z" })
      .filter(([key]) => key in report)
      .map(([key, name]) => [name, number(report[key])]),
    ...costFigures(job.done?.stats ?? {}),
    ...forecast,
  ];
  const figure = ([name, value, remark]) =>
    element("div", {}, name, value instanceof Node ? value : element("b", {}, value, ...(remark ? [element("small", {}, remark)] : [])));
  box.replaceChildren(...figures.filter(Boolean).map(figure));
}
