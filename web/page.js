// Asks the node how things stand once a second, and shows one job: the one in the address, or else the one that
// came first in the list. Only the user changes which job that is, since its Cancel button comes with it.

import { Actions, logIn, logOut } from "./actions.js";
import { followRounds, get, sleep } from "./api.js";
import { Charts } from "./charts.js";
import { Atlas } from "./map.js";
import { Progress } from "./progress.js";
import { about, inOrder, showFigures, showJobs, showMachines } from "./tables.js";

const POLL_MILLISECONDS = 1000;
// As many as the list shows of a job's id.
const ID_DIGITS_MIN = 8;

const part = (id) => document.getElementById(id);
const charts = new Charts(part("charts"));
const atlas = new Atlas({
  place: part("place"),
  address: part("address"),
  atlas: part("atlas"),
  map: part("map"),
  legend: part("legend"),
  shown: part("shown"),
  guide: part("guide"),
  guideSwitch: part("guide-switch"),
  guideNote: part("guide-note"),
  opacity: part("opacity"),
  gap: part("gap"),
  gapScale: part("gap-scale"),
  tiles: part("tiles"),
  tileLegend: part("tile-legend"),
});
const buttons = ["cancelling", "question", "cancel", "confirm", "keep", "download", "outcome"].map((id) => [id, part(id)]);
const actions = new Actions(Object.fromEntries(buttons), atlas);
const progress = new Progress();
let jobs = [];
let me = null;
let followed = null;
// The id of the job to show while the address names none.
let defaultId = null;

function passesFilter(job) {
  const text = [job.job, job.name, job.user, job.model].join(" ").toLowerCase();
  const words = part("search").value.toLowerCase().split(" ");
  const states = part("state").value;
  const isInState = !states || states.split(" ").includes(job.state);
  return words.every((word) => text.includes(word)) && isInState && (!part("mine").checked || job.user === me.name);
}

function whyAbsent(id, matches) {
  if (matches.length > 1) return `Several jobs begin with ${id}. Choose one from the list.`;
  return `You can see no job ${id}. It may have been forgotten, or its owner may not have shared it with you.`;
}

async function showJob() {
  const listed = jobs.filter(passesFilter);
  defaultId ??= inOrder(listed)[0]?.job;
  const id = location.hash.slice(1).toLowerCase() || defaultId;
  const matches = id?.length >= ID_DIGITS_MIN ? jobs.filter((job) => job.job.startsWith(id)) : [];
  const job = matches.length === 1 ? matches[0] : null;
  showJobs(part("jobs"), listed, job?.job);
  part("job").hidden = !job;
  part("absent").hidden = Boolean(job) || !id;
  part("absent").textContent = part("absent").hidden ? "" : whyAbsent(id, matches);
  if (!job) return;
  if (job.job !== followed?.job) {
    followed?.stop.abort();
    followed = { job: job.job, stop: new AbortController() };
    charts.clear();
    const saved = () => jobs.find((it) => it.job === job.job)?.saved_round ?? 0;
    followRounds(job.job, saved, (report) => charts.add(report), followed.stop.signal);
    part("title").textContent = job.name ?? job.model;
    showFigures(part("figures"), job, null);
  }
  if (part("about").textContent !== about(job)) part("about").textContent = about(job);
  actions.show(job, me);
  atlas.follow(job);
  const tiles = await progress.of(job);
  if (job.job !== followed.job) return;
  showFigures(part("figures"), job, tiles);
  atlas.showTiles(job, tiles);
  await showLog();
}

// Every node is asked for its lines, so that is done only while somebody reads them.
async function showLog() {
  if (!part("log").open) return;
  const { job } = followed;
  const lines = await get(`jobs/${job}/log`).catch(() => []);
  const text = lines.map(({ time, node, text }) => `${new Date(1000 * time).toLocaleTimeString("en-GB")}  ${node}  ${text}`);
  if (job === followed.job) part("log-lines").textContent = text.join("\n") || "The nodes remember nothing about this job.";
}

function raiseAlarm(lines) {
  part("alarm").hidden = !lines.length;
  part("alarm").textContent = lines.join("\n");
  document.title = lines.length ? `${lines[0]} · Seamline` : "Seamline";
}

function showLogin(isNeeded) {
  part("login").hidden = !isNeeded;
  part("cluster").hidden = part("leave").hidden = isNeeded;
  if (isNeeded) part("summary").textContent = "";
}

// All that the page holds is one user's, so it starts afresh once the session has ended or is another's.
function belongTo(user) {
  if (me && (me.name !== user?.name || me.role !== user.role)) {
    document.body.style.display = "none";
    location.reload();
  }
  me ??= user;
}

async function refresh() {
  const [node, nodes] = await Promise.all([get("node", { signal: AbortSignal.timeout(5000) }), get("nodes"), get("session").then(belongTo)]);
  showLogin(false);
  // Without a leader, a node shows its jobs only to the first operator. The others are told why.
  let refusal = [];
  const asBefore = (error) => ((refusal = error.kind ? [`Paused: ${error.message}`] : []), jobs);
  const listOf = (path) => get(path).catch(() => []);
  const [known, usage, resources] = await Promise.all([get("jobs").catch(asBefore), listOf("usage"), listOf("resources")]);
  jobs = known;
  const up = node.has_leader ? `${node.nodes_up} of ${nodes.length} nodes are up` : "no leader is in reach";
  part("summary").textContent = `${up} · as seen from ${node.name}`;
  const reasons = new Set(jobs.filter((job) => job.state === "paused").map((job) => `Paused: ${job.reason}`));
  raiseAlarm(reasons.size || node.has_leader ? [...reasons] : ["This node hears from no leader. What it shows may be old.", ...refusal]);
  showMachines(part("machines"), nodes, usage, resources);
  await showJob();
}

async function refreshOrSayWhy() {
  try {
    await refresh();
  } catch (error) {
    if (error.kind === "unauthorized") {
      belongTo(null);
      showLogin(true);
    }
    raiseAlarm(error.kind === "unauthorized" ? [] : [`This node does not answer (${error.message}). Any other serves this page too.`]);
  }
}

part("login").onsubmit = async (event) => {
  event.preventDefault();
  const token = part("token").value.trim();
  part("token").value = "";
  await logIn(token).catch((error) => (part("refusal").textContent = error.message));
  refreshOrSayWhy();
};
part("leave").onclick = () => logOut().then(() => location.reload());
part("filter").oninput = () => {
  if (!jobs.some((job) => job.job === defaultId && passesFilter(job))) defaultId = null;
  showJob();
};
part("log").ontoggle = showLog;
window.onhashchange = showJob;

for (;;) {
  await refreshOrSayWhy();
  await sleep(POLL_MILLISECONDS);
}
