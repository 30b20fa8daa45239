// Asks the node how things stand once a second, and shows one job: the one in the address, or else the one that
// came first in the list. Only the user changes which job that is, since its Cancel button comes with it.

import { Actions } from "./actions.js";
import { followRounds, get, ownPage, sleep } from "./api.js";
import { Charts } from "./charts.js";
import { Forecast } from "./forecast.js";
import { Machines } from "./machines.js";
import { Atlas } from "./map.js";
import { progressOf } from "./progress.js";
import { Rent } from "./rent.js";
import { askToLeave, hasOwnLogin, logIn, logOut, wantsToLeave } from "./session.js";
import { about, hasEnded, inOrder, showFigures, showJobs } from "./tables.js";

const POLL_MILLISECONDS = 1000;
// What makes the serving node ask all others is asked for less often in a large cluster.
const NODES_ASKED_IN_A_POLL = 200;
// A list of jobs that takes longer is the first sign of an outage.
const DOUBT_AFTER_SECONDS = 2;
// As many as the list shows of a job's id.
const ID_DIGITS_MIN = 8;

// They are looked up once, since logging out takes them from the page.
const PARTS = new Map([...document.querySelectorAll("[id]")].map((found) => [found.id, found]));
const part = (id) => PARTS.get(id);
const charts = new Charts(part("charts"));
const atlas = new Atlas({
  place: part("place"),
  address: part("address"),
  date: part("date"),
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
const machines = new Machines({ table: part("machines"), note: part("machine-note"), search: part("machine-search"), order: part("machine-order") });
const rent = new Rent(part("rent"));
const watching = new AbortController();
let jobs = [];
let hasList = false;
let me = null;
// What the serving node last said of itself, and why it has not answered since, if it has not.
let node = null;
let nodeError = null;
// Why the jobs were last refused, and since when their list has been awaited, if it is.
let jobsError = null;
let jobsAskedAt = null;
// A token that waits to be sent, so that no answer from before the login can come after it.
let token = null;
let wakeSession = () => {};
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

function showJob() {
  if (!hasList) return;
  const listed = jobs.filter(passesFilter);
  defaultId ??= inOrder(listed)[0]?.job;
  const id = location.hash.slice(1).toLowerCase() || defaultId;
  const matches = id?.length >= ID_DIGITS_MIN ? jobs.filter((job) => job.job.startsWith(id)) : [];
  const job = matches.length === 1 ? matches[0] : null;
  showJobs(part("jobs"), listed, job?.job);
  part("no-jobs").hidden = listed.length > 0;
  part("no-jobs").textContent = jobs.length ? "No job matches." : "There is no job that you can see.";
  part("job").hidden = !job;
  part("absent").hidden = Boolean(job) || !id;
  part("absent").textContent = part("absent").hidden ? "" : whyAbsent(id, matches);
  if (job?.job !== followed?.job.job) follow(job);
  if (!job) return;
  followed.job = job;
  for (const [id, text] of Object.entries({ about: about(job), reason: job.reason ?? "" })) {
    if (part(id).textContent !== text) part(id).textContent = text;
  }
  part("reason").className = job.state;
  showFigures(part("figures"), job, followed.forecast.figures(job));
  actions.show(job, me);
  atlas.follow(job);
}

function follow(job) {
  followed?.stop.abort();
  followed = job && { job, stop: new AbortController(), forecast: new Forecast() };
  if (!job) return;
  const own = followed;
  const addRound = (report) => {
    charts.add(report);
    own.forecast.addRound(report);
  };
  charts.clear();
  followRounds(job.job, () => own.job.saved_round, addRound, own.stop.signal);
  part("title").textContent = job.name ?? job.model;
  part("log-lines").textContent = "";
  showLog();
}

async function showTiles() {
  const job = followed?.job;
  if (job) atlas.showTiles(job, await progressOf(job));
}

// Every node is asked for its lines, so that is done only while somebody reads them.
async function showLog() {
  if (!part("log").open || !followed) return;
  const { job } = followed.job;
  const lines = await get(`jobs/${job}/log`).catch(() => []);
  const text = lines.map(({ time, node, text }) => `${new Date(1000 * time).toLocaleTimeString("en-GB")}  ${node}  ${text}`);
  if (job === followed?.job.job) part("log-lines").textContent = text.join("\n") || "The nodes remember nothing about this job.";
}

function raiseAlarm(lines) {
  part("alarm").hidden = !lines.length;
  part("alarm").textContent = lines.join("\n");
  document.title = lines.length && !watching.signal.aborted ? `${lines[0]} · Seamline` : "Seamline";
}

function alarms() {
  if (nodeError) return [`This node does not answer (${nodeError.message}). Any other serves this page too.`];
  if (!me) return [];
  const reasons = new Set(jobs.filter((job) => job.state === "paused").map((job) => `Paused: ${job.reason}`));
  if (reasons.size || node.has_leader) return [...reasons];
  // Without a leader, a node shows its jobs only to the first operator. The others are told why.
  return ["This node hears from no leader. What it shows may be old.", ...(jobsError?.kind ? [`Paused: ${jobsError.message}`] : [])];
}

function doubt() {
  const awaited = Math.floor((performance.now() - (jobsAskedAt ?? Infinity)) / 1000);
  if (awaited >= DOUBT_AFTER_SECONDS) return `The cluster has not answered for ${awaited} s. What you see may be old.`;
  const isConfirmed = !jobsError && jobs.every((job) => job.confirmed || hasEnded(job));
  return isConfirmed ? "" : "The leader has not confirmed the jobs. What you see may be old.";
}

function showHealth() {
  const lines = alarms();
  raiseAlarm(lines);
  part("doubt").textContent = lines.length ? "" : doubt();
  part("doubt").hidden = !part("doubt").textContent;
  if (!me || !machines.count) return;
  const facts = [machines.summary(), !node.has_leader && "no leader is in reach", `as seen from ${node.name}`];
  part("summary").textContent = nodeError ? "" : facts.filter(Boolean).join(" · ");
}

function showLogin() {
  const isOnlyLooking = Boolean(me) && !hasOwnLogin(me);
  part("login").hidden = Boolean(me) && !isOnlyLooking;
  part("login").classList.toggle("beside", isOnlyLooking);
  part("only-looking").hidden = !isOnlyLooking;
  part("cluster").hidden = part("leave").hidden = !me;
}

// All that the page holds is one user's, so it starts afresh once the session has ended or is another's.
async function belongTo(user) {
  if (me && (me.name !== user?.name || me.role !== user.role)) {
    document.body.style.display = "none";
    location.reload();
    await new Promise(() => {});
  }
  if (user && !me) watchCluster();
  me ??= user;
  showLogin();
}

// The page cannot be loaded afresh while the node is down, so until then it is emptied.
function leave() {
  askToLeave(node.cluster);
  document.body.replaceChildren(part("left"));
  part("left").hidden = false;
  followed?.stop.abort();
  watching.abort();
  wakeSession();
}

async function checkSession() {
  const given = token;
  token = null;
  if (given) await logIn(given).catch((error) => (part("refusal").textContent = error.message));
  try {
    const signal = AbortSignal.timeout(5000);
    const [view, user] = await Promise.all([get("node", { signal }), get("session", { signal, headers: ownPage() })]);
    [node, nodeError] = [view, null];
    const isLeaving = wantsToLeave(node.cluster);
    if (isLeaving) await logOut(node.cluster);
    await belongTo(isLeaving || watching.signal.aborted ? null : user);
  } catch (error) {
    nodeError = error.kind === "unauthorized" ? null : error;
    if (!nodeError) await belongTo(null);
  }
}

// Each of these waits for itself alone, since in an outage some answers take seconds and the others say why.
function watchCluster() {
  const surveyPause = () => POLL_MILLISECONDS * Math.max(1, machines.count / NODES_ASKED_IN_A_POLL);
  const pause = () => POLL_MILLISECONDS;
  const keepAsking = async (ask, milliseconds) => {
    for (; !watching.signal.aborted; await sleep(milliseconds())) await ask().catch(reportError);
  };
  keepAsking(askForJobs, pause);
  keepAsking(askForMachines, surveyPause);
  keepAsking(async () => machines.takeUsage(await get("usage").catch(() => [])), surveyPause);
  keepAsking(showTiles, surveyPause);
  keepAsking(showLog, () => 3 * surveyPause());
}

async function askForJobs() {
  jobsAskedAt = performance.now();
  [jobs, jobsError] = await get("jobs").then((known) => [known, null], (error) => [jobs, error]);
  jobsAskedAt = null;
  hasList ||= !jobsError;
  showJob();
  showHealth();
}

// The members come second, so that a node which the leader has meanwhile given up is not shown as silent.
async function askForMachines() {
  const resources = await get("resources").catch(() => null);
  const members = await get("nodes").catch(() => null);
  if (members) machines.take(members, resources);
  if (resources) rent.take(resources);
  showHealth();
}

part("login").onsubmit = (event) => {
  event.preventDefault();
  token = part("token").value.trim();
  part("token").value = "";
  wakeSession();
};
part("leave").onclick = leave;
part("filter").oninput = () => {
  if (!jobs.some((job) => job.job === defaultId && passesFilter(job))) defaultId = null;
  showJob();
};
part("jobs").onclick = ({ target }) => target.href && window.scrollTo(0, 0);
part("log").ontoggle = showLog;
window.onhashchange = showJob;
setInterval(showHealth, POLL_MILLISECONDS / 2);

for (;;) {
  await checkSession();
  showHealth();
  if (!token) await Promise.race([sleep(POLL_MILLISECONDS), new Promise((wake) => (wakeSession = wake))]);
}
