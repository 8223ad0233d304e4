// Shows who serves, who lags, whose digests agree, and what needs an operator.

import { brief, capital, count, faint, h, heading, pill, prose, row, sentence, show, some, table, toned } from "./dom.js";

const mostNotices = 6;

const serves = (m) => m.status?.state === "serving";
const toneOf = (m) => ({ serving: m.status?.alarms?.length ? "warn" : "good", joining: "warn" })[m.status?.state] ?? "bad";
const byName = (a, b) => a.name.localeCompare(b.name, "en", { numeric: true });

// leadOf returns the status that speaks for the cluster: the leader's, or else the furthest on.
export function leadOf(members) {
  const rank = (m) => Number(serves(m)) + Number(serves(m) && m.status.role === "leader");
  return members.filter((m) => m.status).sort((a, b) => rank(b) - rank(a) || b.status.index - a.status.index)[0].status;
}

// spare says how many more voters can fail.
function spare({ margin }) {
  if (!margin || Object.keys(margin.restart).length === 1) return null;
  const title = `After a power cut, the cluster would ${margin.survives_power_cut ? "recover by itself" : "wait for the missing voters"}`;
  return margin.spare_voters === 0 ? h("span.pill.bad", { title }, "No voter to spare")
    : h(`span.pill.${margin.survives_power_cut ? "good" : "warn"}`, { title }, `${some(margin.spare_voters, "voter")} to spare, any may restart`);
}

// restartNotice names the voters whose restart would pause the cluster, or stop it.
function restartNotice({ margin }) {
  if (!margin || margin.spare_voters > 0 || margin.hung_majority || Object.keys(margin.restart).length === 1) return null;
  const warnings = [
    [margin.restart, "pauses", (who) => `Restarting any of ${who} pauses it until that replica is back.`],
    [margin.restart, "stops", (who) => `Do not restart ${who}.`],
    [margin.reboot, "stops", (who) => `Do not reboot the machines of ${who}.`],
  ].flatMap(([effects, effect, words]) => {
    const names = Object.keys(effects).filter((name) => effects[name] === effect);
    return names.length ? [words(names.join(", "))] : [];
  });
  return notice("bad", "No voter to spare", ["One more failure will stop the cluster.", ...warnings].join(" "), "bring back the missing voters");
}

export function showVerdict(members) {
  const serving = members.filter(serves).length;
  const lead = leadOf(members);
  // The lead gave its status before the survey had given up on a silent voter.
  const countsOnSilent = members.some((m) => !m.status && lead.margin?.counted?.[m.name]);
  const [tone, words] =
    serving === 0 ? ["bad", "Not serving"]
    : lead.margin?.hung_majority ? ["bad", "Not serving: the disks hang"]
    : lead.margin?.disks_full ? ["bad", "Not serving: the disks are full"]
    : serving < members.length ? ["warn", `${serving} of ${members.length} replicas serving`]
    : members.some((m) => toneOf(m) !== "good") ? ["warn", "Serving, with alarms"]
    : ["good", serving === 1 ? "Serving" : `All ${serving} replicas serving`];
  show("verdict", h(`span.pill.dot.${tone}`, words));
  show("margin", !countsOnSilent && spare(lead));
  document.title = tone === "good" ? "Rulebook" : `Rulebook: ${words}`;
}

export function notice(tone, title, what, next) {
  return h(`section.card.notice.${tone}`, h("h2", title), h("p", sentence(what)), next && h("p", h("b", "Next: "), sentence(next)));
}

// waits tells a replica that lacks a majority, which is an alarm, from one that is only catching up.
const waits = (status) => status.alarms?.includes(status.reason);

// trouble splits a replica's message where it starts to say what to do. If it never does, the advice is otherwise.
function trouble(tone, what, message, otherwise) {
  const [, cause, next] = message.match(/^(.*?)[.;] ((?:[Ss]ee|[Ss]et|Mend|Start|Check|Run|Upgrade) .*)$/s) ?? [null, message, otherwise];
  return { tone, what, cause, next };
}

function troubles({ name, status, error }, lead) {
  if (!status) {
    return [lead.peers?.find((p) => p.name === name)?.reachable
      ? trouble("warn", "no answer on the client port", `the other voters still hear from it (${error})`, "check its firewall and its load")
      : trouble("bad", "out of reach", lead.excused?.includes(name) ? "it does not answer, and the others have excused it" : "it does not answer", "start it, or mend the network. It will catch up by itself")];
  }
  const own = (text) => text.replace(`replica ${name} `, "it ").replace(/; try another( replica)?$/, "");
  const found = (status.alarms ?? []).filter((alarm) => alarm !== status.reason).map((alarm) => trouble("warn", "alarm", own(alarm)));
  if (status.state === "halted") found.unshift(trouble("bad", "halted", own(status.reason)));
  else if (waits(status)) found.unshift(trouble("bad", "not serving", own(status.reason), "start the missing voters, or mend the network"));
  else if (status.state !== "serving") found.unshift(trouble("warn", "joining", own(status.reason)));
  return found;
}

// showNotices says each thing once, however many replicas say it, and the worst first.
export function showNotices(members, lead) {
  const all = members.toSorted(byName).flatMap((m) => troubles(m, lead).map((t) => ({ ...t, name: m.name })));
  const groups = [...Map.groupBy(all, (t) => t.what + t.cause).values()].sort(([a], [b]) => Number(b.tone === "bad") - Number(a.tone === "bad"));
  show("notices", restartNotice(lead), groups.slice(0, mostNotices).map((group) => {
    const [{ tone, what, cause, next }] = group;
    const who = group.length > 7 ? some(group.length, "replica") : group.map((t) => t.name).join(", ");
    return notice(tone, group.length === members.length ? capital(what) : `${who}: ${what}`, cause, next);
  }), groups.length > mostNotices && faint(prose(`And ${groups.length - mostNotices} more: see \`rulebook status\`.`)));
}

// Statuses are read at slightly different moments, so half a second of traffic is no lag.
function lag({ status }, lead, rate) {
  if (!status?.version) return faint("–");
  const behind = lead.index - status.index;
  if (status.state === "serving" && behind <= rate / 2 + 100) return "in step";
  return behind > 0 ? toned("warn", `${brief(behind)} behind`) : faint("none");
}

// agreement compares a replica's digest with the lead's. Voters do that themselves, at every digest.
function agreement({ name, status, voter }, lead, members) {
  const compared = (p) => (p.digests === "agreed" && !p.digest_index ? "not compared" : p.digests); // All begin alike.
  if (!status?.version || !status.digest.value) return "not compared";
  if (name === lead.name) return lead.peers?.some((p) => compared(p) === "agreed") ? "agreed" : "not compared";
  const peer = voter && lead.peers?.find((p) => p.name === name);
  if (peer) return compared(peer);
  const alike = members.find((m) => m.voter && m.name !== name && serves(m) && m.status.digest.index === status.digest.index);
  return !alike || !status.digest.index ? "not compared" : alike.status.digest.value === status.digest.value ? "agreed" : "differs";
}

function role({ status }) {
  if (status?.state === "joining") return toned("warn", waits(status) ? "waiting" : "joining");
  if (status?.state !== "serving") return toned("bad", status?.state ?? "unreachable");
  return status.role === "leader" ? pill("rate", "leader") : status.role;
}

export function showSites(members, lead, rate) {
  const digests = { agreed: () => toned("good", "✓ agrees"), differs: () => toned("bad", "✕ differs") };
  const about = ({ name, address, status: s }) =>
    [name, address, s?.version && `index ${count(s.index)}, digest ${s.digest.value.slice(0, 8)} at ${count(s.digest.index)}`].filter(Boolean).join("\n");
  const line = (m) => [
    h(`b.dot.${toneOf(m)}`, { title: about(m) }, m.name), role(m), lag(m, lead, rate),
    digests[agreement(m, lead, members)]?.() ?? h("span.faint", { title: "Not compared" }, "–"),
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
