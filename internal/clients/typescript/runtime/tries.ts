// Tries a request at one replica after another, until it has an answer.

import { setTimeout as sleep } from "node:timers/promises";

import { backoffMs, type Cluster, MOST_PATIENCE_MS } from "./cluster.js";
import { headersOf, type Key } from "./key.js";
import { type Raw, Setback } from "./outcomes.js";
import type { Places } from "./places.js";
import type { Replica } from "./replica.js";

/** These refusals ask for a pause. Any other that is retryable asks for another replica. */
const BUSY = new Set(["overloaded", "receipts_full", "catching_up", "not_ready", "record_stuck", "state_full"]);

/** A write, a read if it has no key, or a GET if it has no body either. */
export interface Request {
  readonly path: string;
  readonly body?: string;
  readonly key?: Key | undefined;
  /** Where each try waits its turn. */
  readonly places?: Places;
}

/** Returns the first answer, or throws a setback that is unknown if that of any try was. */
export async function send(cluster: Cluster, { path, body, key, places }: Request, giveUp: number): Promise<Raw> {
  const timeoutMs = giveUp - performance.now();
  // A try with no time for its answer would turn a sure refusal into an unknown, and keep a place from a try that has time.
  const lastStart = () => giveUp - Math.min(cluster.patienceMs, timeoutMs / 2);
  const failed: Replica[] = [];
  const untrusted = new Set<Replica>();
  let verdict: Setback | undefined;
  let [failures, silences, unknown, needsVoter] = [0, 0, false, false];
  while (!cluster.closed && performance.now() < giveUp && (!places || (await places.take(lastStart())))) {
    const replica = cluster.choose(failed, needsVoter);
    const began = performance.now();
    const patienceMs = Math.min(cluster.patienceMs * 2 ** silences, MOST_PATIENCE_MS, giveUp - began);
    // A caller's short timeout says nothing about a replica, until such silences add up to a whole patience.
    const fair = (replica.silentSince ? began - replica.silentSince : 0) + patienceMs >= cluster.patienceMs;
    let setback: Setback;
    try {
      if (cluster.closed) break;
      const headers = key ? headersOf(key) : { "rulebook-read-only": "true" };
      const answer = await replica.ask(path, headers, body, Math.ceil(patienceMs), fair);
      cluster.served(replica, performance.now() - began);
      return answer;
    } catch (error) {
      setback = Setback.caught(error);
      if (setback.code === "not_relayed") {
        replica.observer = needsVoter = true; // It still serves the other calls.
        if (cluster.voters.length === 0) failed.push(replica);
      } else if (setback.code === "silent" && !fair) {
        replica.silentSince ||= began;
      } else if (setback.retryable && !BUSY.has(setback.code)) {
        replica.shunnedAt = performance.now();
        failed.push(replica);
      }
    } finally {
      places?.release();
    }
    unknown ||= setback.unknown;
    if (setback.code === "untrusted" && untrusted.add(replica).size === cluster.replicas.length) {
      setback = new Setback(setback.code, setback.message, { retryable: false });
    }
    if (!verdict || !["silent", "unreachable"].includes(setback.code)) verdict = setback; // Those say least.
    if (!setback.retryable) break;
    if (setback.code === "not_relayed" && cluster.voters.length > 0) continue;
    failures++;
    if (setback.code === "silent") silences++;
    const pauseMs = setback.code === "silent" ? 0 : backoffMs(failures);
    if (performance.now() + pauseMs > (unknown ? giveUp : lastStart())) break;
    if (pauseMs > 0) await sleep(pauseMs);
  }
  if (cluster.closed) verdict = new Setback("closed", "the client was closed", { retryable: false });
  verdict ??= new Setback("overloaded", "the time ran out while earlier calls were under way");
  throw new Setback(verdict.code, verdict.message, { retryable: verdict.retryable, unknown });
}
