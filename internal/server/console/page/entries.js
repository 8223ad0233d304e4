// Shows the tables, the timers and the jobs, and what an entry holds beside its record.

import { bar, byID, bytes, count, date, faint, h, heading, pill, prose, show, span, table, toned } from "./dom.js";

/**
 * These follow api/status/entries.go.
 * @typedef {{name: string, layout: number, state: string, parent?: string, rows: number, bytes: number}} Table
 * @typedef {{name: string, set: number, failed: number, waiting: number, undeclared?: boolean}} Timer
 * @typedef {{timers: Timer[], paused: boolean, lag_seconds: number}} Timers
 * @typedef {{id: string, name: string, state: keyof typeof jobTones, done: number, total: number, failed: number,
 *   stopped?: boolean, retry?: boolean, started_at: string, by: string, version: number}} Job
 */

const mostJobs = 20;
const lateTimers = 60; // seconds
const jobTones = { running: "change", paused: "warn", done: "good" };

// showEntries hides the cards from rules that have nothing but records.
/** @type {(status: {tables?: Table[], timers?: Timers}, jobs: Job[]) => void} */
export function showEntries({ tables = [], timers }, jobs) {
  byID("entries").hidden = tables.length < 2 && !timers;
  byID("jobs").hidden = jobs.length === 0;
  showTables(tables);
  showTimers(timers);
  showJobs(jobs);
}

/** @type {(tables: Table[]) => void} */
function showTables(tables) {
  /** @type {(t: Table) => unknown} */
  const state = (t) => (t.state === "in_use" ? t.parent && faint(` a list of ${t.parent}`) : [" ", pill("warn", t.state)]);
  show("tables", heading("Tables"),
    table(["Table", "Layout", "Rows", "Size"], tables.map((t) => [[h("code", t.name), state(t)], `${t.layout}`, count(t.rows), bytes(t.bytes)])));
}

/** @type {(all?: Timers) => void} */
function showTimers(all) {
  if (!all) {
    show("timers", heading("Timers"), h("p.faint", "The rules have none."));
    return;
  }
  const { timers, paused, lag_seconds: lag } = all;
  /** @type {(n: number, tone: string) => unknown} */
  const stuck = (n, tone) => (n ? toned(tone, count(n)) : "0");
  show("timers",
    heading("Timers", h("span", paused && [pill("warn", "paused"), " "], lag < 1 ? faint("on time") : toned(lag > lateTimers ? "warn" : "plain", `${span(lag)} behind`))),
    table(["Timer", "Set", "Failed", "Waiting"], timers.map((t) => [
      [h("code", t.name), t.undeclared && [" ", pill("warn", "undeclared")]], count(t.set), stuck(t.failed, "bad"), stuck(t.waiting, "warn"),
    ])),
    timers.some((t) => t.failed || t.waiting) && h("p.faint.remark", prose("Each later version tries them again. `rulebook timers stuck` lists their keys.")));
}

/** @type {(j: Job) => unknown[]} */
function progress(j) {
  const share = j.done / Math.max(j.total, 1);
  return [
    j.stopped ? toned("warn", "stopped by a repair") : `${count(j.done)} of ${count(j.total)}`,
    j.failed > 0 && toned("bad", `, ${count(j.failed)} failed`),
    j.state !== "done" && bar(jobTones[j.state], share),
  ];
}

/** @type {(jobs: Job[]) => void} */
function showJobs(jobs) {
  show("jobs",
    heading("Jobs", jobs.length > mostJobs && faint(`the last ${mostJobs}`)),
    table(["Id", "Job", "State", "Keys", "Started (UTC)", "By", "Version"], jobs.slice(-mostJobs).reverse().map((j) => [
      h("b", j.id), [h("code", j.name), j.retry && faint(" retried")], pill(jobTones[j.state], j.state), progress(j), date(j.started_at), j.by, `${j.version}`,
    ])));
}
