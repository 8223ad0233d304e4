// Sends a call until it has an answer.

import { setTimeout as sleep } from "node:timers/promises";

import { backoffMs, Cluster, MOST_PATIENCE_MS } from "./cluster.js";
import { type Codec, Misfit } from "./codec.js";
import { type FeedPart, type FeedQuery, Follower } from "./feed.js";
import { headersOf, inDoubt, Key } from "./key.js";
import { type Answer, Declined, Failed, type Raw, Refused, Setback, Unknown } from "./outcomes.js";
import { Places } from "./places.js";
import type { Replica } from "./replica.js";

/** These refusals ask for a pause. Any other that is retryable asks for another replica. */
const BUSY = new Set(["overloaded", "receipts_full", "catching_up", "not_ready", "record_stuck", "state_full"]);
const MOST_BYTES = 1 << 20;
const MOST_TRIES_UNDER_WAY = 256;
const LONGEST_TIMER_MS = 2 ** 31 - 1;

/** Where the cluster is. */
export interface ClientOptions {
  /** A caller's credentials, or the folder of `rulebook dev`. */
  readonly folder?: string | undefined;
  /** Replicas as HOST:PORT, in place of those that the folder lists. */
  readonly addresses?: readonly string[];
  /** The site whose replicas to prefer. */
  readonly site?: string | undefined;
  /** How long a call is tried, unless it has a timeout of its own. The default is a minute. */
  readonly timeoutMs?: number;
}

export interface ReadOptions {
  /** How long this call is tried. */
  readonly timeoutMs?: number | undefined;
}

export interface WriteOptions extends ReadOptions {
  /** Without one, the write gets a random key. */
  readonly key?: Key | undefined;
}

type AnswerLine = Raw & {
  index: number;
  history: string;
  version: number;
  time: string;
  kept_until?: string;
  outcome: string;
  reason?: string;
  reply: unknown;
};

/** What every client can do, whatever its rules. */
export class BaseClient {
  readonly #cluster: Cluster;
  readonly #timeoutMs: number;
  readonly #places = new Places(MOST_TRIES_UNDER_WAY);

  /** Prepares a client, which may have any number of calls under way. It connects at its first call. */
  constructor({ folder, addresses = [], site, timeoutMs = 60_000 }: ClientOptions) {
    this.#cluster = new Cluster(folder, addresses, site);
    this.#timeoutMs = checked(timeoutMs);
  }

  /** Yields every write that the query asks for, and a part at least once a second. It may throw `Refused`. */
  feed(query: FeedQuery = {}): AsyncGenerator<FeedPart, void> {
    return new Follower(query).follow(this.#cluster, this.#timeoutMs);
  }

  /** Closes the connections, and ends the feeds. A call that is under way makes no further try. */
  close(): void {
    this.#cluster.close();
  }

  protected async $read<Args, Reply>(
    method: string,
    [argsType, replyType]: [Codec<Args>, Codec<Reply>],
    args: Args,
    { timeoutMs }: ReadOptions = {},
  ): Promise<Answer<Reply>> {
    try {
      return answerOf(await this.#send(method, argsType.encode(args), undefined, timeoutMs), replyType);
    } catch (error) {
      throw new Refused(Setback.caught(error));
    }
  }

  protected async $write<Args, Reply>(
    method: string,
    [argsType, replyType]: [Codec<Args>, Codec<Reply>],
    args: Args,
    options: WriteOptions = {},
  ): Promise<Answer<Reply>> {
    // A key that went unnoticed would let a resend run again.
    const { key = Key.random(), timeoutMs, ...others } = options;
    if (!(key instanceof Key) || Object.keys(others).length > 0) {
      throw new TypeError("the options of a write are { key: new Key(name, firstSent), timeoutMs }");
    }
    try {
      const answer = await this.#send(method, argsType.encode(args), key, timeoutMs);
      inDoubt.delete(key);
      return answerOf(answer, replyType);
    } catch (error) {
      const setback = Setback.caught(error);
      if (!setback.unknown && !inDoubt.has(key)) throw new Refused(setback);
      inDoubt.add(key);
      throw new Unknown(setback, key);
    }
  }

  /** Returns the first answer, or throws a setback that is unknown if that of any try was. */
  async #send(method: string, body: string, key: Key | undefined, timeoutMs = this.#timeoutMs): Promise<AnswerLine> {
    if (Buffer.byteLength(body) > MOST_BYTES) {
      throw new Setback("too_large", `the arguments take ${Buffer.byteLength(body)} bytes as JSON`, { retryable: false });
    }
    const cluster = this.#cluster;
    const giveUp = performance.now() + checked(timeoutMs);
    const untrusted = new Set<Replica>();
    let verdict: Setback | undefined;
    let [failures, silences, unknown] = [0, 0, false];
    while (!cluster.closed && performance.now() < giveUp && (await this.#places.take(giveUp))) {
      const replica = cluster.choose();
      const began = performance.now();
      const patienceMs = Math.min(cluster.patienceMs * 2 ** silences, MOST_PATIENCE_MS, giveUp - began);
      let setback: Setback;
      try {
        if (cluster.closed) break;
        const headers = key ? headersOf(key) : {};
        const answer = await replica.post(`/v1/call/${method}?integers=strings`, headers, body, Math.ceil(patienceMs));
        cluster.served(replica, performance.now() - began);
        return answer as AnswerLine;
      } catch (error) {
        setback = Setback.caught(error);
        if (setback.retryable && !BUSY.has(setback.code)) replica.shunnedAt = performance.now();
      } finally {
        this.#places.release();
      }
      unknown ||= setback.unknown;
      if (setback.code === "untrusted" && untrusted.add(replica).size === cluster.replicas.length) {
        setback = new Setback(setback.code, setback.message, { retryable: false });
      }
      if (!verdict || !["silent", "unreachable"].includes(setback.code)) verdict = setback; // Those say least.
      if (!setback.retryable) break;
      failures++;
      if (setback.code === "silent") {
        silences++;
        continue;
      }
      // A last try with no time for its answer would turn a sure refusal into an unknown.
      const [pauseMs, reserveMs] = [backoffMs(failures), unknown ? 0 : Math.min(cluster.patienceMs, timeoutMs / 2)];
      if (performance.now() + pauseMs + reserveMs > giveUp) break;
      await sleep(pauseMs);
    }
    if (cluster.closed) verdict = new Setback("closed", "the client was closed", { retryable: false });
    verdict ??= new Setback("overloaded", "the time ran out while earlier calls were under way");
    throw new Setback(verdict.code, verdict.message, { retryable: verdict.retryable, unknown });
  }
}

function answerOf<Reply>(raw: AnswerLine, type: Codec<Reply>): Answer<Reply> {
  const { index, history, version, outcome, reason = "" } = raw;
  const keptUntil = raw.kept_until === undefined ? undefined : new Date(raw.kept_until);
  const answer = <T>(reply: T) => ({ reply, index, history, version, time: new Date(raw.time), keptUntil, raw });
  if (outcome === "failed") throw new Failed(reason, answer(undefined));
  let reply: Reply;
  try {
    reply = type.decode(raw.reply) as Reply;
  } catch (error) {
    if (!(error instanceof Misfit)) throw error;
    const message = `the call was ${outcome} at index ${index}, but the reply's ${error.message}: generate the client again`;
    throw new Setback("other_types", message, { retryable: false, unknown: true });
  }
  if (outcome === "declined") throw new Declined(reason, answer(reply));
  return answer(reply);
}

function checked(timeoutMs: number): number {
  if (typeof timeoutMs !== "number" || !(timeoutMs > 0 && timeoutMs <= LONGEST_TIMER_MS)) {
    throw new RangeError(`a timeout is a number of milliseconds, above 0 and at most ${LONGEST_TIMER_MS}`);
  }
  return timeoutMs;
}
