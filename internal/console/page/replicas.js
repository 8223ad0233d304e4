// Shows who serves, who lags, whose digests agree, and what needs an operator.

import { count, faint, h, heading, pill, prose, row, sentence, show, some, table, toned } from "./dom.js";

const mostNotices = 6;

const serves = (m) => m.status?.state === "serving";
const toneOf = (m) => ({ serving: m.status?.alarms?.length ? "warn" : "good", joining: "warn" })[m.status?.state] ?? "bad";
const byName = (a, b) => a.name.localeCompare(b.name, "en", { numeric: true });

// leadOf returns the status that speaks for the cluster: the leader's, or else the furthest on.
export function leadOf(members) {
  const rank = (m) => serves(m) + (serves(m) && m.status.role === "leader");
  return members.filter((m) => m.status).sort((a, b) => rank(b) - rank(a) || b.status.index - a.status.index)[0].status;
}

export function showVerdict(members) {
  const serving = members.filter(serves).length;
  const [tone, words] =
    serving === 0 ? ["bad", "Not serving"]
    : serving < members.length ? ["warn", `${serving} of ${members.length} replicas serving`]
    : members.some((m) => toneOf(m) !== "good") ? ["warn", "Serving, with alarms"]
    : ["good", serving === 1 ? "Serving" : `All ${serving} replicas serving`];
  show("verdict", h(`span.pill.dot.${tone}`, words));
  document.title = tone === "good" ? "Rulebook" : `Rulebook: ${words}`;
}

export function notice(tone, title, what, next) {
  return h(`section.card.notice.${tone}`, h("h2", title), h("p", sentence(what)), next && h("p", h("b", "Next: "), prose(next)));
}

// troubles returns what is wrong with one replica, as [tone, predicate, cause].
function troubles({ name, status, error }, lead) {
  if (!status) {
    const heard = lead.peers?.find((p) => p.name === name)?.reachable;
    return [heard
      ? ["warn", "no answer on the client port", `the other voters still hear from it (${error}). Check its firewall and its load`]
      : ["bad", "out of reach", "it does not answer. Start it, or mend the network. It will catch up by itself"]];
  }
  const own = (text) => text.replace(`replica ${name} `, "it ");
  const alarms = (status.alarms ?? []).filter((alarm) => alarm !== status.reason).map((alarm) => ["warn", "alarm", own(alarm)]);
  if (status.state === "serving") return alarms;
  const waits = status.alarms?.includes(status.reason);
  const state = status.state === "halted" ? ["bad", "halted"] : waits ? ["bad", "not serving"] : ["warn", "joining"];
  return [[...state, own(status.reason).replace("; try another replica", "")], ...alarms];
}

// showNotices says each thing once, however many replicas say it. A message ends with what to do.
export function showNotices(members, lead) {
  const all = members.toSorted(byName).flatMap((m) => troubles(m, lead).map((trouble) => ({ name: m.name, trouble })));
  const groups = [...Map.groupBy(all, ({ trouble }) => trouble.join()).values()].sort((a, b) => a[0].trouble[0].localeCompare(b[0].trouble[0]));
  show("notices", groups.slice(0, mostNotices).map((group) => {
    const [tone, what, message] = group[0].trouble;
    const who = group.length > 7 ? some(group.length, "replica") : group.map(({ name }) => name).join(", ");
    const [, cause, next] = message.match(/^(.*)(?:\. |; (?=see ))(.+)$/s) ?? [null, message];
    return notice(tone, `${who}: ${what}`, cause, next?.replace(/\.?$/, "."));
  }), groups.length > mostNotices && faint(prose(`And ${groups.length - mostNotices} more: see \`rulebook status\`.`)));
}

// Statuses are read at slightly different moments, so half a second of traffic is no lag.
function lag({ status }, lead, rate) {
  if (!status?.version) return faint("–");
  const behind = lead.index - status.index;
  return behind <= rate / 2 + 100 && status.state === "serving" ? "in step" : toned("warn", `${count(Math.max(behind, 0))} behind`);
}

// agreement compares a replica's digest with the lead's. Voters do that themselves, at every digest.
function agreement({ name, status, voter }, lead, members) {
  if (!status?.version) return "not compared";
  if (name === lead.name) return lead.peers?.some((p) => p.digests === "agreed") ? "agreed" : "not compared";
  const peer = voter && lead.peers?.find((p) => p.name === name);
  if (peer) return peer.digests;
  const alike = members.find((m) => m.voter && m.name !== name && serves(m) && m.status.digest.index === status.digest.index);
  return !alike ? "not compared" : alike.status.digest.value === status.digest.value ? "agreed" : "differs";
}

function role({ status }) {
  if (status?.state !== "serving") return toned(status?.state === "joining" ? "warn" : "bad", status?.state ?? "unreachable");
  return status.role === "leader" ? pill("rate", "leader") : status.role;
}

export function showSites(members, lead, rate) {
  const digests = { agreed: () => toned("good", "✓ agrees"), differs: () => toned("bad", "✕ differs") };
  const about = ({ name, address, status: s }) =>
    [name, address, s?.version && `index ${count(s.index)}, digest ${s.digest.value.slice(0, 8)} at ${count(s.digest.index)}`].filter(Boolean).join("\n");
  const line = (m) => [
    h(`b.dot.${toneOf(m)}`, { title: about(m) }, m.name), role(m), lag(m, lead, rate),
    digests[agreement(m, lead, members)]?.() ?? faint("not compared"),
  ];
  const sites = [...Map.groupBy(members.toSorted(byName), (m) => m.site)].sort(([a], [b]) => a.localeCompare(b));
  show("sites", sites.map(([site, here]) => {
    // Many observers get a square each, and a line only if they are in trouble.
    const observers = here.filter((m) => !m.voter);
    const well = (m) => toneOf(m) === "good" && lag(m, lead, rate) === "in step" && agreement(m, lead, members) !== "differs";
    const crowd = observers.length > 2;
    const listed = [...here.filter((m) => m.voter), ...observers.filter((m) => !crowd || !well(m)).slice(0, 4)];
    return h("section.card",
      heading(`Site ${site}`, faint(`${here.filter(serves).length} of ${here.length} serving`)),
      table(["Replica", "Role", "Lag", "Digest"], listed.map(line)),
      crowd && h("div.part",
        row(some(observers.length, "observer"), `${observers.filter(well).length} in step`),
        h("div.observers", observers.map((m) => h(`span.${well(m) ? "good" : m.status ? "warn" : "bad"}`, { title: about(m) })))));
  }));
}
