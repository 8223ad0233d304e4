// Shows the upgrade under way, the last rehearsal, and every version so far.

import { bar, bytes, capital, count, date, exactly, faint, h, heading, percent, pill, prose, row, sentence, show, some, span, table, toned } from "./dom.js";

const mostVersions = 50;
const mostMethods = 3;
const mostFields = 5;
const tones = { passed: "good", blocked: "bad" }; // of a rehearsal's outcomes; the rest are warnings

const rules = (v) => `${v.name} ${v.label}`.trim();
const sum = (list, of) => list.reduce((total, item) => total + of(item), 0);

// pace is in records a second.
export function showUpgrade({ migration, probation, schedule, version }, members, pace) {
  const parts = [
    ...preparationsOf(members).map(preparing),
    migration && migrating(migration, pace), probation && onProbation(probation, version), schedule && scheduled(schedule),
  ].filter(Boolean);
  show("upgrade",
    heading("Upgrade", migration && (migration.paused ? pill("warn", "paused") : migration.stuck ? pill("warn", "records stuck") : pill("change", "migrating"))),
    parts.length ? parts : h("p.faint", version ? "None is under way. Every record is in the active layout." : "No replica has loaded its state yet."));
}

// A client talks to several replicas, and the one that is furthest on speaks for its module.
function preparationsOf(members) {
  const further = (a, b) => Number(b.rehearsing) - Number(a.rehearsing) || b.ready - a.ready || b.received - a.received;
  return [...Map.groupBy(members.flatMap((m) => m.preparation ?? []), (p) => p.module).values()].map((same) => same.toSorted(further)[0]);
}

function preparing(p) {
  const uploading = p.received < p.size;
  const phase = p.rehearsing ? "rehearsing" : uploading ? "uploading" : p.ready < p.voters ? "compiling" : "compiled";
  return h("div.part",
    row(h("b", "Module ", h("code", { title: p.module }, p.module.slice(0, 8))), pill("change", phase)),
    bar("change", uploading ? p.received / p.size : p.ready / p.voters),
    row(uploading ? `${bytes(p.received)} of ${bytes(p.size)}` : `${count(p.ready)} of ${some(p.voters, "voter")} ready`, faint("not active yet")));
}

function migrating(m, pace) {
  const share = m.converted / Math.max(m.total, 1);
  const left = m.total - m.converted - m.stuck;
  return h("div.part",
    row(h("b", m.doing ? capital(m.doing) : `Layout ${m.from_layout} to ${m.to_layout}`), h("b", `${Math.floor(100 * share)}%`)),
    bar(m.paused || m.stuck ? "warn" : "change", share),
    row(`${count(m.converted)} of ${some(m.total, "key")}`,
      m.stuck ? toned("warn", `${count(m.stuck)} stuck`) : !m.paused && pace > 0 && faint(`about ${span(left / pace)} left`)));
}

function jumped({ method, outcome, before, now }) {
  return row(h("code", method), toned("bad", `${percent(now[outcome] / now.calls)} ${outcome}, against ${percent(before[outcome] / before.calls)} before`));
}

function onProbation(p, version) {
  const failed = p.verdict === "failed";
  return h("div.part",
    row(h("b", `Version ${version} ${failed ? "failed its" : "is on"} probation`)),
    bar(failed ? "bad" : "rate", Math.min(p.calls / p.window, 1)),
    row(`${count(p.calls)} of ${some(p.window, "call")}`, toned(p.failures ? "warn" : "plain", `${count(p.failures)} failed, ${count(p.allowed)} allowed`)),
    p.jump && jumped(p.jump),
    p.inconclusive && row(toned("warn", `Inconclusive at a call of ${p.tripped_by}. It stays, since one untrusted caller or an old flaw may be why.`)));
}

function scheduled(s) {
  return h("div.part",
    row(h("b", rules(s)), s.lapsed ? pill("bad", `refused: ${s.lapsed}`) : pill("change", "scheduled")),
    row(`by ${s.by}`, `${date(s.at)} UTC`));
}

// portion rounds down, so that only the whole is 100%.
const portion = (share) => (share > 0 && share < 0.001 ? "under 0.1%" : `${Math.floor(1000 * share) / 10}%`);

function total(t) {
  const whole = t.compared_share === 1;
  const among = whole ? "every record" : `${portion(t.compared_share)} of the records`;
  if (t.changed) return toned("bad", `differs in ${some(t.changed, "record")}${whole ? "" : `, comparing ${among}`}`);
  if (!t.compared && !whole) return toned("warn", "not compared");
  return [toned(whole ? "good" : "plain", `${whole ? "✓ " : ""}unchanged`), faint(` in ${among}`)];
}

const effect = ({ change }) => (change ? toned("warn", `${count(Math.abs(change))} ${change > 0 ? "higher" : "lower"}`) : "the same");

// field shows what a conversion does to one. Its examples are spelled out if it is emptied, and otherwise in a tooltip.
function field(f) {
  const examples = (f.examples ?? []).map((e) => `${exactly(e.key)}: ${[e.before, e.after].filter(Boolean).join(" → ")}`);
  const what = { added: "added, set in", removed: "removed, was set in" }[f.kind] ?? "changes in";
  return [
    h("div.row.within.faint", { title: examples.join("\n") }, h("code", f.name),
      f.emptied ? toned("warn", `emptied in ${count(f.emptied)}`) : h("span", `${what} ${count(f.changed)}`)),
    f.emptied > 0 && h("code.example.faint", { title: examples[0] }, examples[0]),
  ];
}

function fields(records) {
  const list = records.fields ?? [];
  const all = list.length + (records.more_fields ?? 0);
  return [
    row("Fields that differ", all ? count(all) : "none"),
    list.slice(0, mostFields).map(field),
    list.length > mostFields && h("details", h("summary.faint", `${list.length - mostFields} more`), list.slice(mostFields).map(field)),
  ];
}

// showRehearsal takes null if there has been none, and undefined if the replica would not say.
export function showRehearsal(plan) {
  if (!plan) {
    show("rehearsal", heading("Last rehearsal"), h("p.faint", prose(plan === null
      ? "The replicas have heard of none. To hold one, run `rulebook upgrade --dry-run`."
      : "Not known: that needs a majority of the voters, and credentials that may call every method. `rulebook console` also needs `--records`.")));
    return;
  }
  const { records, commands } = plan;
  const [methods, blocks] = [commands.methods ?? [], plan.blocks ?? []];
  const differing = methods.filter((m) => m.differ).sort((a, b) => b.differ - a.differ);
  const failures = sum(methods, (m) => m.new_failures);
  const growth = records.bytes_after / records.bytes_before - 1;
  const agree = !blocks.some((block) => block.code === "disagreement");
  show("rehearsal",
    heading("Last rehearsal", pill(tones[plan.outcome] ?? "warn", plan.outcome)),
    row(h("b", `${rules(plan.active)} → ${plan.next.label}`), faint(date(plan.time))),
    (plan.sheets ?? []).map((s) => row(`Sheet ${s.name}`, `${count(s.added.count)} added, ${count(s.removed.count)} removed, ${count(s.changed.count)} changed`)),
    row("Keys tried", records.sampled < records.total
      ? `a sample of ${portion(records.sampled_share)}: ${count(records.sampled)} of ${count(records.total)}` : `all ${count(records.total)}`),
    records.converts && row("Keys converted", [count(records.sampled - records.stuck), records.stuck > 0 && toned("bad", `, ${count(records.stuck)} stuck`)]),
    records.converts && records.bytes_before > 0 && row("Their size", `${growth > 0 ? "+" : ""}${percent(growth)}`),
    records.converts && records.sampled > records.stuck && fields(records),
    (records.totals ?? []).map((t) => row(`Total ${t.name}`, total(t))),
    row("Answers that differ", commands.replayed ? `${count(sum(methods, (m) => m.differ))} of ${count(commands.replayed)}` : toned("warn", "unknown: no call was replayed")),
    differing.slice(0, mostMethods).map((m) => h("div.row.within.faint", h("code", m.name), h("span", `${count(m.differ)} of ${count(m.calls)}`))),
    commands.replayed > 0 && row("New failures", failures ? toned("warn", count(failures)) : "none"),
    commands.writes?.compared > 0 && row("Calls that write differently", `${count(commands.writes.differ)} of ${count(commands.writes.compared)}`),
    (commands.writes?.totals ?? []).map((t) => row(`Total ${t.name} after the calls`, effect(t))),
    plan.timers && row(`Keys whose timers differ in ${plan.timers.days} days`, `${count(plan.timers.differ)} of ${count(plan.timers.keys)}`),
    row("Rehearsed on", [(plan.replicas ?? []).map((r) => r.name).join(", "), !agree && toned("bad", ", which disagree")]),
    blocks.map((block) => h("p.remark.toned.bad", sentence(block.message))),
    (plan.warnings ?? []).map((warning) => h("p.remark.toned.warn", sentence(warning))));
}

// cause says how a version came about.
function cause(v) {
  if (v.why === "probation") return toned("warn", `back to ${v.restores}, by probation`);
  if (v.why === "rollback") return toned("warn", `rolled back to ${v.restores}`);
  return { genesis: "first", schedule: "scheduled" }[v.why] ?? v.why ?? "upgrade";
}

function rehearsed({ rehearsal }) {
  if (!rehearsal) return faint("none");
  const [, verdict, rest] = rehearsal.match(/^(\w*)(.*)$/s);
  return h("span", { title: rehearsal }, toned(verdict === "passed" ? "good" : "warn", verdict), faint(rest));
}

// The list may lag behind the number of the active version.
export function showVersions(versions, active) {
  const rows = versions.slice(-mostVersions).reverse().map((v) => [
    [h("b", `${v.version} `), !v.last_index && v.version >= active && pill("change", "active")], rules(v),
    [`${v.layout}`, v.migrated_index > 0 && faint(` · done at ${count(v.migrated_index)}`)],
    `${count(v.first_index)} to ${v.last_index ? count(v.last_index) : "now"}`,
    v.activated_at ? date(v.activated_at) : faint("–"), cause(v), v.by || faint("–"), rehearsed(v),
    h("code", { title: v.module }, v.module.slice(0, 8)),
  ]);
  show("versions",
    heading("Versions", versions.length > mostVersions && faint(`the last ${mostVersions}`)),
    rows.length
      ? table(["Version", "Rules", "Layout", "Indexes", "Activated (UTC)", "How", "By", "Rehearsal", "Module"], rows)
      : h("p.faint", "The list needs a replica that serves."));
}
