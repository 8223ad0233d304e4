// Asks the replica for a survey each second, keeps the history, and shows it.

import { drawCharts } from "./chart.js";
import { bar, bytes, clock, count, h, pill, row, seconds, show, toned, wait } from "./dom.js";
import { showEntries } from "./entries.js";
import { forgetLookUp, lookUp, showDeclines, showFailures, showReaders } from "./feed.js";
import { leadOf, notice, showNotices, showSites, showVerdict } from "./replicas.js";
import { showRehearsal, showUpgrade, showVersions } from "./upgrades.js";

const remembered = 600; // seconds
const overlap = 4; // seconds that are asked for again, in case a replica was late
const overdue = 3; // seconds. A survey ends sooner, whoever is silent
const paceOver = 6; // seconds from which the pace of a migration is taken
const hiddenEvery = 10; // seconds between the surveys of a tab in the background, which shows only its title

const view = { span: 60, end: 0, pointer: -1, seconds: new Map(), marks: [] };

// What the page remembers holds for one history of one cluster. Another may come to answer at the same address.
const afresh = (name) => ({
  name, versions: [], asOf: "", jobs: [], plan: undefined, reading: null, migrating: new Map(), progress: [], observers: new Map(), span: 0, askedAt: 0,
});
let history = afresh(undefined);

const pause = (time) => new Promise((resolve) => setTimeout(resolve, 1000 * time));

// A browser may freeze a hidden tab, and a computer may sleep. What the page heard before then must not pass for the present.
let frozenAt = 0;
const sleptSince = (time) => frozenAt >= time || Date.now() / 1000 - time > hiddenEvery + overdue;

async function get(path) {
  const response = await fetch(path, { cache: "no-store", signal: AbortSignal.timeout(10_000) });
  if (!response.ok) throw new Error(`it answered ${response.status}`);
  return response.json();
}

// remember keeps the fuller account of each second, since a replica that stops takes its counts with it.
function remember(survey, now) {
  const calls = (s) => (s ? s.answered + s.refused : 0);
  for (const s of survey.seconds) {
    if (calls(s) >= calls(view.seconds.get(s.at))) view.seconds.set(s.at, s);
  }
  for (const at of view.seconds.keys()) {
    if (at < now - remembered) view.seconds.delete(at);
  }
  view.end = Math.floor(now - 0.1) - 1; // the last whole second
}

// No replica names an observer once it has gone, so the page shows it as lost for a while. A learner that has gone was removed.
function withLostObservers(members, lead, now) {
  for (const m of members.filter((m) => !m.voter)) history.observers.set(m.name, { ...m, status: null, preparation: null, seen: now });
  for (const { name } of lead.voters?.members ?? []) history.observers.delete(name);
  const lost = (o) => o.seen > now - remembered && !members.some((m) => m.name === o.name);
  return [...members, ...[...history.observers.values()].filter(lost)];
}

// The list of versions takes a round of consensus, so it is read only when it may have changed.
async function readVersions(history, lead) {
  const asOf = [lead.version, !lead.migration, lead.probation?.verdict].join();
  if (asOf === history.asOf) return;
  try {
    history.versions = (await get("v1/versions")).versions;
    history.asOf = asOf;
  } catch {
    // Without a majority, the list that we have is the best there is.
  }
}

// So does the list of jobs. The status has the latest, which is the only one that can change. A retry has the id of the run before it.
async function readJobs(history, { job }) {
  if (job && !history.jobs.some((j) => j.index === job.index)) history.jobs = await get("v1/jobs").then((list) => list.jobs, () => history.jobs);
}

async function readPlan(history) {
  history.plan = await get("v1/rehearsal").catch(() => undefined);
}

// readAgreed waits only a moment for what takes a majority, so that a stopped cluster is shown at once. A later refresh shows what came late.
function readAgreed(lead) {
  const into = history;
  into.reading ??= Promise.all([readVersions(into, lead), readJobs(into, lead), readPlan(into)]).finally(() => (into.reading = null));
  return Promise.race([history.reading, pause(0.5)]);
}

// conversionOf leaves out the sweeps of a job and of a drop, which their own cards show.
const conversionOf = ({ migration }) => (migration?.doing && !migration.doing.startsWith("migrating") ? undefined : migration);

// followMigration marks the upgrades, and returns the records converted each second of late.
function followMigration(migration, now) {
  if (migration) history.migrating.set(migration.version, now);
  view.marks = history.versions.filter((v) => v.activated_at).map((v) => ({
    at: seconds(v.activated_at), until: Math.max(history.migrating.get(v.version) ?? 0, seconds(v.activated_at)),
    label: v.restores ? `back to ${v.label}` : v.label || `version ${v.version}`, tone: v.restores ? "warn" : "change",
  }));
  const recent = (p) => p.version === migration.version && p.now > now - paceOver;
  history.progress = migration ? [...history.progress.filter(recent), { now, version: migration.version, converted: migration.converted }] : [];
  const [first] = history.progress;
  return first && now > first.now ? (migration.converted - first.converted) / (now - first.now) : 0;
}

function showFigures(lead, last) {
  const active = history.versions.find((v) => v.version === lead.version);
  const records = lead.tables?.find((t) => t.name === "record");
  const figures = [
    ["Rules", active ? `${active.name} ${active.label}` : "–", lead.version ? `version ${lead.version}${active ? `, layout ${active.layout}` : ""}` : "not loaded"],
    ["Calls a second", count(last?.answered ?? 0), `${count(last?.declined ?? 0)} declined, ${count(last?.failed ?? 0)} failed, ${count(last?.refused ?? 0)} refused`],
    ["Wait, p99", last?.answered ? wait(last.p99_ms) : "–", last?.answered ? `median ${wait(last.p50_ms)}` : "no calls"],
    records ? ["Records", count(records.rows), bytes(lead.quotas?.find((q) => q.name === "records")?.used_bytes ?? 0)] : ["Records", "–", "not loaded"],
    ["Index", count(lead.index), lead.leader ? `${lead.leader} leads term ${lead.term}` : `no leader in term ${lead.term}`],
  ];
  show("figures", figures.map(([name, value, note]) => h("div", h("dt.faint", name), h(value.length > 24 ? "dd.value.long" : "dd.value", value), h("dd.faint", note))));
}

function showQuotas({ quotas, alarms }) {
  const names = { records: "Records", receipts: "Kept answers", long_receipts: "Long-lived keys" };
  show("quotas", quotas?.map(({ name, used_bytes: used, limit_bytes: limit }) => {
    const tone = used >= limit ? "bad" : alarms.some((alarm) => alarm.includes(`quota of ${name} `)) ? "warn" : "plain";
    return h("div", row(names[name], [`${bytes(used)} of ${bytes(limit)}, `, toned(tone, `${Math.floor(100 * used / limit)}%`)]), bar(tone, Math.min(used / limit, 1)));
  }));
}

async function refresh() {
  const { span } = view;
  const asked = Date.now() / 1000;
  const wanted = Math.ceil(span > history.span ? span : Math.min(Math.abs(asked - history.askedAt), span)) + overlap;
  const late = setTimeout(showUnanswered, 1000 * overdue, asked, `it has been silent for ${overdue} s`);
  const survey = await get(`v1/survey?seconds=${wanted}`).finally(() => clearTimeout(late));
  const lead = leadOf(survey.replicas);
  const now = seconds(lead.time) || asked; // A replica that has heard no majority knows no time.
  Object.assign(history, { span, askedAt: asked });
  if ((history.name ??= lead.history) !== lead.history) {
    history = afresh(lead.history);
    view.seconds.clear();
    forgetLookUp();
  }
  const members = withLostObservers(survey.replicas, lead, now);
  await readAgreed(lead);
  if (sleptSince(asked)) {
    history.span = 0; // so that the next survey has the seconds that this one had
    return;
  }
  const jobs = lead.job ? [...history.jobs.filter((j) => j.index < lead.job.index && j.state === "done"), lead.job] : [];
  const migration = conversionOf(lead);
  remember(survey, now);
  const last = view.seconds.get(view.end);
  showVerdict(members);
  showNotices(members, lead);
  showFigures(lead, last);
  showQuotas(lead);
  showEntries(lead, jobs);
  showUpgrade({ ...lead, migration }, members, followMigration(migration, now));
  showRehearsal(history.plan);
  showSites(members, lead, last?.answered ?? 0);
  showDeclines(members);
  showFailures(view);
  showReaders(members);
  showVersions(history.versions, lead.version);
  drawCharts(view);
  show("source", `Seen from ${members[0].name} at ${clock(now)} UTC`);
  document.body.classList.remove("stale");
}

function showOutOfDate(tone, words, ...notices) {
  document.body.classList.add("stale");
  document.title = `Rulebook: ${words}`;
  show("verdict", pill(tone, words));
  show("margin");
  show("notices", notices);
}

// A request that was under way when the tab froze says nothing about the replica.
function showUnanswered(asked, why) {
  if (frozenAt >= asked) {
    showOutOfDate("plain", "Catching up");
    return;
  }
  showOutOfDate("bad", "No connection", notice("bad", "This page is out of date", `its replica does not answer: ${why}`,
    "It keeps trying. The cluster may well be serving, so open another replica's console."));
}

// wake ends the wait for the next refresh.
let wake = () => {};

// Each timer here is set after a response. One that is set by another timer would run only once a minute, in a tab that has long been hidden.
async function keepRefreshing() {
  for (let began = Date.now() / 1000; ; ) {
    if (sleptSince(began)) showOutOfDate("plain", "Catching up");
    began = Date.now() / 1000;
    await refresh().catch((error) => showUnanswered(began, error.message));
    await new Promise((resolve) => {
      wake = () => resolve(undefined);
      setTimeout(resolve, 1000 * ((document.hidden ? hiddenEvery : 1) - Math.abs(Date.now() / 1000 - began)));
    });
  }
}

function redraw(change) {
  Object.assign(view, change);
  if (view.end > 0) drawCharts(view);
}

for (const chart of /** @type {NodeListOf<HTMLElement>} */ (document.querySelectorAll(".chart"))) {
  chart.onpointermove = (event) => redraw({ pointer: event.clientX - chart.getBoundingClientRect().left });
  chart.onpointerleave = () => redraw({ pointer: -1 });
  new ResizeObserver(() => redraw({})).observe(chart);
}
/** @type {NodeListOf<HTMLButtonElement>} */
const spans = document.querySelectorAll("#spans button");
for (const button of spans) {
  button.onclick = () => {
    for (const other of spans) other.ariaPressed = String(other === button);
    redraw({ span: Number(button.value) });
  };
}
document.getElementById("look-up").onsubmit = (event) => {
  event.preventDefault();
  lookUp(/** @type {HTMLInputElement} */ (document.getElementById("key")).value);
};
document.addEventListener("freeze", () => {
  frozenAt = Date.now() / 1000;
  showOutOfDate("plain", "Not watching");
});
document.addEventListener("resume", () => wake());
document.addEventListener("visibilitychange", () => wake());
keepRefreshing();
