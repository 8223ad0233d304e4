// Shows the calls that were declined or failed, who follows the feed and how far behind, and one record with its latest writes.

import { count, date, exactly, faint, h, heading, percent, pill, prose, sentence, show, some, table, toned, wait } from "./dom.js";

const mostRows = 12;
const lateReader = 1; // seconds
const lateArchive = 10;

const rest = (list) => list.length > mostRows && h("p.faint.remark", `and ${count(list.length - mostRows)} more`);

// showDeclines lists every version of each method that has had a call declined. Those that the newest version declines most come first.
export function showDeclines(members) {
  const total = (list, field) => list.reduce((sum, m) => sum + m[field], 0);
  const counts = members.flatMap((m) => m.status?.methods ?? []);
  const sums = [...Map.groupBy(counts, (m) => `${m.method} ${m.version}`).values()]
    .map((same) => ({ ...same[0], calls: total(same, "calls"), declined: total(same, "declined") }))
    .sort((a, b) => b.version - a.version || b.declined - a.declined);
  const rows = [...Map.groupBy(sums, (m) => m.method).values()].filter((versions) => total(versions, "declined") > 0).flat()
    .map((m) => [h("code", m.method), `${m.version}`, `${count(m.declined)} of ${count(m.calls)}`, percent(m.declined / m.calls)]);
  show("declines",
    heading("Declines", faint("since each replica started")),
    rows.length ? table(["Method", "Version", "Calls", "Share"], rows.slice(0, mostRows)) : h("p.faint", "No call has been declined."),
    rest(rows));
}

export function showFailures({ seconds, end, span }) {
  const shown = [...seconds.values()].filter((s) => s.at > end - span);
  const kinds = [...Map.groupBy(shown.flatMap((s) => s.failures ?? []), (f) => `${f.method} ${f.reason}`).values()]
    .map((same) => ({ ...same[0], calls: same.reduce((sum, f) => sum + f.calls, 0) })).sort((a, b) => b.calls - a.calls);
  const all = shown.reduce((sum, s) => sum + s.failed, 0);
  const unlisted = all - kinds.slice(0, mostRows).reduce((sum, f) => sum + f.calls, 0);
  show("failures",
    heading("Failures", faint(`last ${span / 60} min`)),
    all === 0 ? h("p.faint", "No call has trapped or met a limit.") : table(["Method", "Reason", "Calls"], [
      ...kinds.slice(0, mostRows).map((f) => [h("code", f.method), f.reason, toned("bad", count(f.calls))]),
      ...(unlisted > 0 ? [[faint("others"), "", toned("bad", count(unlisted))]] : []),
    ]));
}

// Every replica hears from an archiver, so the one that has heard most lately speaks for it.
function archivesOf(members) {
  const all = members.flatMap((m) => m.status?.archives ?? []);
  return [...Map.groupBy(all, (a) => a.name).values()].map((same) => same.toSorted((a, b) => a.lag_seconds - b.lag_seconds)[0]);
}

export function showReaders(members) {
  const lag = (s, late) => toned(s > late ? "warn" : "good", wait(1000 * s));
  const archives = archivesOf(members);
  const readers = members.flatMap((m) => (m.status?.feed?.readers ?? []).map((r) => ({ ...r, at: m.name }))).sort((a, b) => b.lag_seconds - a.lag_seconds);
  const rows = [
    ...archives.map((a) => [h("span", { title: a.name }, a.name), "archive", count(a.index), lag(a.lag_seconds, lateArchive)]),
    ...readers.map((r) => [r.name, `feed at ${r.at}`, count(r.through), lag(r.lag_seconds, lateReader)]),
  ];
  show("readers",
    heading("Readers", archives.length === 0 && faint("no archive")),
    rows.length ? table(["Name", "Reads", "Through", "Behind"], rows.slice(0, mostRows))
      : h("p.faint", prose("Nobody follows the feed. `rulebook feed` prints it, and `rulebook kafka` delivers it.")),
    rest(rows),
    archives.filter((a) => a.trouble).map((a) => h("p.remark", toned("warn", `${a.name}: ${a.trouble}`))));
}

// exact keeps the digits of an integer that a JavaScript number would round.
// @ts-expect-error TypeScript does not know rawJSON yet.
const exact = (_, value, context) => (Number.isInteger(value) && !Number.isSafeInteger(value) && context ? JSON.rawJSON(context.source) : value);
const compact = (value) => h("code", { title: JSON.stringify(value) }, JSON.stringify(value));
const outcomeTones = { ok: "good", declined: "warn", failed: "bad" };

// A long value, such as a list, gets a whole row.
function field(name, value) {
  const wide = JSON.stringify(value).length > 40;
  return h(wide ? "div.wide" : "div", h("dt.faint", name), h("dd", compact(value)));
}

function timer(name, { due, failed_under: version }) {
  return h("div.wide", h("dt.faint", `timer ${name}`), h("dd", `due ${date(due)} UTC`, version && toned("bad", `, failed under version ${version}`)));
}

const outcome = (o) => pill(outcomeTones[o.outcome], o.reason || o.outcome);

// rowsOf gives a line of the feed one row for each step, and then one for its call, if it has one.
const rowsOf = (w) => [
  ...(w.steps ?? []).map((s) => [count(w.index), date(s.time), "", h("code", s.step), "", outcome(s), s.events?.length > 0 && compact(s.events)]),
  ...(w.method ? [[count(w.index), date(w.time), w.caller, h("code", w.method), compact(w.args), outcome(w), [compact(w.reply), w.events && h("div", compact(w.events))]]] : []),
];

function found({ key, index, layout, record, tables, timers, awaits_sweep: awaitsSweep, overdue, writes, writes_after: after }) {
  return [
    h("p.remark", h("b.key", exactly(key)), faint(record ? ` in layout ${layout}, as of index ${count(index)}` : ` has no record, as of index ${count(index)}`)),
    record && h("dl.fields", Object.entries(record).map(([name, value]) => field(name, value))),
    tables && h("dl.fields", Object.entries(tables).map(([name, value]) => field(`table ${name}`, value))),
    timers && h("dl.fields", Object.entries(timers).map(([name, value]) => timer(name, value))),
    awaitsSweep && h("p.faint.remark", "The running migration or job has yet to reach this key. A call would run that first."),
    overdue && h("p.remark.toned.warn", "A timer is overdue. A call would run it first, so it may not see these values."),
    writes.length > 0 && h("div.writes", table(["Index", "Time, UTC", "Caller", "Method", "Arguments", "Outcome", "Reply"], writes.flatMap(rowsOf).toReversed())),
    h("p.faint.remark", `${some(writes.length, "write")} touched it${after ? ` after index ${count(after)}` : ""}.`),
  ];
}

let latestLookUp = 0;

export function forgetLookUp() {
  latestLookUp++;
  show("record");
}

export async function lookUp(key) {
  const own = ++latestLookUp;
  let result;
  try {
    const response = await fetch(`v1/record?${new URLSearchParams({ key })}`, { cache: "no-store", signal: AbortSignal.timeout(20_000) });
    const body = JSON.parse(await response.text(), exact);
    result = response.ok ? found(body) : h("p.remark.toned.bad", sentence(body.message));
  } catch (error) {
    result = h("p.remark.toned.bad", `The replica does not answer: ${error.message}`);
  }
  if (own === latestLookUp) show("record", result);
}
