// Asks the node how things stand once a second, and shows one job: the one in the address, or else the first.

import { followRounds, get, request, sleep } from "./api.js";
import { Charts } from "./charts.js";
import { Atlas } from "./map.js";
import { inOrder, showFigures, showJobs, showMachines } from "./tables.js";

const POLL_MILLISECONDS = 1000;

const part = (id) => document.getElementById(id);
const charts = new Charts(part("charts"));
const atlas = new Atlas({
  atlas: part("atlas"),
  map: part("map"),
  legend: part("legend"),
  shown: part("shown"),
  gap: part("gap"),
  gapScale: part("gap-scale"),
});
let [jobs, followed] = [[], null];

function showJob() {
  const job = jobs.find((job) => `#${job.job}` === location.hash) ?? inOrder(jobs)[0];
  showJobs(part("jobs"), jobs, job?.job);
  part("job").hidden = !job;
  if (!job) return;
  if (job.job !== followed?.job) {
    followed?.stop.abort();
    followed = { job: job.job, stop: new AbortController() };
    charts.clear();
    followRounds(job.job, (report) => charts.add(report), followed.stop.signal);
  }
  part("title").textContent = job.model;
  showFigures(part("figures"), job);
  atlas.follow(job);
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

async function refresh() {
  const [node, nodes] = await Promise.all([get("node", { signal: AbortSignal.timeout(5000) }), get("nodes")]);
  showLogin(false);
  // Without a leader, a node still knows its jobs and why they wait.
  const [known, usage] = await Promise.all([get("jobs").catch(() => jobs), get("usage").catch(() => [])]);
  jobs = known;
  const up = node.has_leader ? `${node.nodes_up} of ${nodes.length} nodes are up` : "no leader is in reach";
  part("summary").textContent = `${up} · as seen from ${node.name}`;
  const reasons = new Set(jobs.filter((job) => job.state === "paused").map((job) => `Paused: ${job.reason}`));
  raiseAlarm(reasons.size || node.has_leader ? [...reasons] : ["This node hears from no leader. What it shows may be old."]);
  showMachines(part("machines"), nodes, usage);
  showJob();
}

async function refreshOrSayWhy() {
  try {
    await refresh();
  } catch (error) {
    if (error.kind === "unauthorized") showLogin(true);
    raiseAlarm(error.kind === "unauthorized" ? [] : [`This node does not answer (${error.message}). Any other serves this page too.`]);
  }
}

part("login").onsubmit = async (event) => {
  event.preventDefault();
  const headers = { Authorization: `Bearer ${part("token").value.trim()}` };
  part("token").value = "";
  await request("session", { method: "POST", headers }).catch((error) => (part("refusal").textContent = error.message));
  refreshOrSayWhy();
};
part("leave").onclick = () => request("session", { method: "DELETE" }).then(() => location.reload());
window.onhashchange = showJob;

for (;;) {
  await refreshOrSayWhy();
  await sleep(POLL_MILLISECONDS);
}
