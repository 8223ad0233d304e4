// Sends a call until it has an answer.

import { Cluster } from "./cluster.js";
import { type Codec, decode, Misfit } from "./codec.js";
import { type FeedPart, type FeedQuery, Follower } from "./feed.js";
import { countCall, Key } from "./key.js";
import { type Answer, Declined, Failed, type Raw, Refused, Setback, Unknown } from "./outcomes.js";
import { Places } from "./places.js";
import { send } from "./tries.js";
import { Versions } from "./versions.js";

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
  readonly #versions: Versions;
  readonly #timeoutMs: number;
  readonly #places = new Places(MOST_TRIES_UNDER_WAY);

  /** Prepares a client, which may have any number of calls under way. It connects at its first call. */
  constructor({ folder, addresses = [], site, timeoutMs = 60_000 }: ClientOptions) {
    this.#cluster = new Cluster(folder, addresses, site);
    this.#versions = new Versions(this.#cluster);
    this.#timeoutMs = checked(timeoutMs);
  }

  /** Yields every write that the query asks for, and a part at least once a second. It may throw `Refused`. */
  feed(query: FeedQuery = {}): AsyncGenerator<FeedPart, void> {
    return new Follower(query, this.#versions).follow(this.#cluster, this.#timeoutMs);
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
      return await this.#call(method, argsType.encode(args), replyType, undefined, this.#giveUp(timeoutMs));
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
    const [body, giveUp] = [argsType.encode(args), this.#giveUp(timeoutMs)];
    countCall(key, +1); // Only a sure refusal takes this back, however else the call ends.
    try {
      return await this.#call(method, body, replyType, key, giveUp);
    } catch (error) {
      const setback = Setback.caught(error);
      // After id_reused, what ran had other arguments.
      if (!setback.unknown && (countCall(key, -1) === 0 || setback.code === "id_reused")) throw new Refused(setback);
      throw new Unknown(setback, key);
    }
  }

  #giveUp(timeoutMs = this.#timeoutMs): number {
    return performance.now() + checked(timeoutMs);
  }

  async #call<Reply>(method: string, body: string, type: Codec<Reply>, key: Key | undefined, giveUp: number): Promise<Answer<Reply>> {
    if (Buffer.byteLength(body) > MOST_BYTES) {
      throw new Setback("too_large", `the arguments take ${Buffer.byteLength(body)} bytes as JSON`, { retryable: false });
    }
    const request = { path: `/v1/call/${method}?integers=strings`, body, key, places: this.#places };
    const raw = (await send(this.#cluster, request, giveUp)) as AnswerLine;
    const { index, history, version, outcome, reason = "" } = raw;
    const keptUntil = raw.kept_until === undefined ? undefined : new Date(raw.kept_until);
    const answer = <T>(reply: T) => ({ reply, index, history, version, time: new Date(raw.time), keptUntil, raw });
    if (outcome === "failed") throw new Failed(reason, answer(undefined));
    let reply: Reply;
    try {
      const shapes = await this.#versions.shapes(history, version, giveUp);
      reply = decode(type, raw.reply, shapes.get(`reply ${method}`)) as Reply;
    } catch (error) {
      const ran = `the call was ${outcome} at index ${index}, but`;
      if (error instanceof Misfit) {
        const message = `${ran} the reply's ${error.message}: generate the client again`;
        throw new Setback("other_types", message, { retryable: false, unknown: true });
      }
      const { code, message, retryable } = Setback.caught(error);
      throw new Setback(code, `${ran} its reply's type is not known: ${message}`, { retryable, unknown: true });
    }
    if (outcome === "declined") throw new Declined(reason, answer(reply));
    return answer(reply);
  }
}

function checked(timeoutMs: number): number {
  if (typeof timeoutMs !== "number" || !(timeoutMs > 0 && timeoutMs <= LONGEST_TIMER_MS)) {
    throw new RangeError(`a timeout is a number of milliseconds, above 0 and at most ${LONGEST_TIMER_MS}`);
  }
  return timeoutMs;
}
