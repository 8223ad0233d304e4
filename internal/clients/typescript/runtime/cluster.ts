// Which replica to ask, and how long to wait for it.

import { readdirSync, readFileSync } from "node:fs";
import { join } from "node:path";
import { createSecureContext, type SecureContext } from "node:tls";

import { Setback } from "./outcomes.js";
import { Replica } from "./replica.js";

// A try waits four times the usual latency, within these bounds, and twice as long after each silent one.
const LEAST_PATIENCE_MS = 250;
export const MOST_PATIENCE_MS = 8000;
const PROBE_EVERY_MS = 1000;
const LOOPBACK = /^(localhost|127(\.\d+){3}|::1)$/;

interface Member {
  readonly client: string;
  readonly site: string;
  readonly stage?: string;
  readonly observer?: boolean;
}

/** Keeps to the first replica that serves. One that fails is shunned until it says that it is ready. */
export class Cluster {
  readonly replicas: readonly Replica[];
  closed = false;
  #latencyMs = LEAST_PATIENCE_MS;

  constructor(folder: string | undefined, addresses: readonly string[], site: string | undefined) {
    const credentials = folder === undefined ? undefined : loadCredentials(folder);
    const members: Member[] = addresses.length > 0 ? addresses.map((client) => ({ client, site: "" })) : loadMembers(folder);
    this.replicas = members
      .map((member) => ({ member, rank: Math.random() + (member.site === site ? 0 : 1) }))
      .sort((a, b) => a.rank - b.rank)
      .map(({ member }) => new Replica(member.client, member.site, credentials, member.observer ?? false));
    if (!credentials && !this.replicas.every((replica) => LOOPBACK.test(replica.host))) {
      throw new TypeError("a cluster beyond this machine needs a folder with ca.pem, cert.pem and key.pem");
    }
    if (site && !members.some((member) => member.site === site)) {
      throw new TypeError(`no replica is at the site ${JSON.stringify(site)}`);
    }
  }

  /**
   * Returns where to make a request's next try.
   *
   * A site's voters often fail together, and so do its observers. So those groups take turns once a try has failed.
   */
  choose(failed: readonly Replica[], needsVoter: boolean): Replica {
    let candidates = needsVoter && this.voters.length > 0 ? this.voters : this.replicas;
    if (failed.length > 0) {
      const inGroup = ({ site, observer }: Replica) => failed.filter((other) => other.site === site && other.observer === observer).length;
      const fewest = Math.min(...candidates.map(inGroup));
      candidates = candidates.filter((replica) => inGroup(replica) === fewest);
    }
    const now = performance.now();
    for (const replica of candidates) {
      if (!replica.shunnedAt && !failed.includes(replica)) return replica;
      if (replica.shunnedAt && now - Math.max(replica.shunnedAt, replica.probedAt) > PROBE_EVERY_MS) {
        replica.probedAt = now;
        probe(replica).catch(Setback.caught);
      }
    }
    const failures = (replica: Replica) => failed.filter((other) => other === replica).length;
    return candidates.reduce((best, next) => ((next.shunnedAt - best.shunnedAt || failures(next) - failures(best)) < 0 ? next : best));
  }

  /** The replicas that are not known to be observers. */
  get voters(): readonly Replica[] {
    return this.replicas.filter((replica) => !replica.observer);
  }

  get patienceMs(): number {
    return Math.min(Math.max(4 * this.#latencyMs, LEAST_PATIENCE_MS), MOST_PATIENCE_MS);
  }

  served(replica: Replica, latencyMs: number): void {
    replica.shunnedAt = replica.silentSince = 0;
    this.#latencyMs += (latencyMs - this.#latencyMs) / 8;
  }

  close(): void {
    this.closed = true;
    for (const replica of this.replicas) replica.disconnect();
  }
}

/** Returns how long to pause after so many failures in a row. */
export function backoffMs(failures: number): number {
  return ((1 + Math.random()) / 2) * Math.min(5 * 2 ** failures, 1000);
}

async function probe(replica: Replica): Promise<void> {
  const body = replica.stream("/readyz", PROBE_EVERY_MS);
  await body.next();
  await body.return();
  replica.shunnedAt = replica.silentSince = 0;
}

function loadMembers(folder: string | undefined): Member[] {
  if (folder === undefined) throw new TypeError("give a folder of credentials, or the addresses of a dev cluster");
  const file = JSON.parse(readFileSync(join(folder, "cluster.json"), "utf8")) as Record<string, Member[]>;
  const observers = (file["observers"] ?? []).map((member) => ({ ...member, observer: true }));
  return [...(file["replicas"] ?? []), ...observers].filter((member) => member.stage !== "removed");
}

function loadCredentials(folder: string): SecureContext | undefined {
  if (!readdirSync(folder).some((name) => ["ca.pem", "cert.pem", "key.pem"].includes(name))) return undefined;
  const read = (name: string) => readFileSync(join(folder, name));
  return createSecureContext({ ca: read("ca.pem"), cert: read("cert.pem"), key: read("key.pem"), minVersion: "TLSv1.3" });
}
