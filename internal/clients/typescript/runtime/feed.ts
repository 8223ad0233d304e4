// Reads the feed from one replica after another, with no gap or repeat.

import { setTimeout as sleep } from "node:timers/promises";

import { backoffMs, type Cluster } from "./cluster.js";
import { type Codec, decode, type Received } from "./codec.js";
import { type Raw, type Refusal, Refused, Setback } from "./outcomes.js";
import type { Replica } from "./replica.js";
import type { Shapes, Versions } from "./versions.js";

/** In this time a replica sends five progress marks. */
const SILENCE_MS = 1000;
/** What the rest of a request leaves of the limit on its headers. */
const MOST_FILTER_BYTES = (16 << 10) - 512;

/** A place in the feed. `{ index: 0 }` is its start. Save both fields, so as to learn of an override or a restore. */
export interface Position {
  readonly index: number;
  readonly history?: string;
}

/** Which writes to read. */
export interface FeedQuery {
  /** Without it, the feed begins now. */
  readonly after?: Position | undefined;
  /** The last index to read. Without it, the feed never ends. */
  readonly until?: number | undefined;
  readonly methods?: readonly string[];
  readonly keys?: readonly string[];
  readonly events?: readonly string[];
}

/** The next writes, which may be none, and the position that follows them. */
export interface FeedPart {
  readonly writes: readonly Write[];
  readonly position: Required<Position>;
}

/** A notice that the rules emitted about a key. */
export interface Event {
  readonly key: string;
  readonly name: string;
  readonly raw: Raw;
  /** Reads the value as the type that goes with the event's name. */
  value<T>(type: Codec<T>): Received<T>;
}

/** One run of a timer, a job or a conversion, on one key. */
export interface Step {
  readonly key: string;
  readonly name: string;
  readonly version: number;
  readonly time: Date;
  readonly outcome: "ok" | "failed";
  readonly reason: string;
  readonly events: readonly Event[];
}

/** One line of the feed. One that only ran steps has an empty method. */
export interface Write {
  readonly index: number;
  readonly version: number;
  readonly time: Date;
  readonly caller: string;
  readonly method: string;
  readonly keys: readonly string[];
  readonly outcome: "ok" | "declined" | "failed" | "";
  readonly reason: string;
  readonly events: readonly Event[];
  readonly steps: readonly Step[];
  readonly raw: Raw;
  /** Reads the arguments as the type that goes with the method. */
  args<T>(type: Codec<T>): Received<T>;
  /** Reads the reply as the type that goes with the method. */
  reply<T>(type: Codec<T>): Received<T>;
}

type EventLine = { key?: string; name: string; value: unknown };
type StepLine = Pick<Step, "key" | "version" | "outcome"> & {
  step: string;
  time: string;
  reason?: string;
  events?: EventLine[];
};
type WriteLine = Partial<Pick<Write, "version" | "caller" | "method" | "keys" | "outcome" | "reason">> & {
  index: number;
  time: string;
  args?: unknown;
  reply?: unknown;
  events?: EventLine[];
  steps?: StepLine[];
};
type Line = WriteLine | { through: number; history: string } | Refusal;

/** Reads the feed for one caller. */
export class Follower {
  readonly #query: FeedQuery;
  readonly #versions: Versions;
  #position: Position | undefined;

  constructor(query: FeedQuery, versions: Versions) {
    if (query.until !== undefined && !(query.until >= 1)) throw new RangeError("until is an index, from 1");
    this.#query = query;
    this.#versions = versions;
    this.#position = query.after;
  }

  /** Tries the replicas in rounds. Each may hold another stretch, so one refusal is not the last word. */
  async *follow(cluster: Cluster, timeoutMs: number): AsyncGenerator<FeedPart, void> {
    const size = String(this.#filters()).length;
    if (size > MOST_FILTER_BYTES) {
      const message = `the filters take ${size} bytes, and the limit is ${MOST_FILTER_BYTES}`;
      throw new Refused(new Setback("too_large", message, { retryable: false }));
    }
    let heardAt = performance.now();
    for (let idleRounds = 1; !cluster.closed; idleRounds++) {
      let final: Setback | undefined;
      let passing: Setback | undefined;
      for (const replica of [...cluster.replicas].sort((a, b) => a.shunnedAt - b.shunnedAt)) {
        try {
          // Patience grows, since a slow link takes long over a large part.
          for await (const part of this.#read(replica, SILENCE_MS * Math.max(idleRounds, 1), timeoutMs)) {
            yield part;
            heardAt = performance.now();
            idleRounds = 0;
            if (cluster.closed) break;
          }
          return;
        } catch (error) {
          const setback = Setback.caught(error);
          if (setback.retryable && setback.code !== "untrusted") passing = setback;
          else if (!["gone", "other_history", "untrusted"].includes(setback.code)) throw new Refused(setback);
          else if (!final || setback.code === "other_history") final = setback;
        }
      }
      const verdict = final ?? passing;
      if (verdict && idleRounds > 0 && (!passing || performance.now() - heardAt > timeoutMs)) {
        const retryable = passing !== undefined && verdict.code !== "other_history";
        throw new Refused(new Setback(verdict.code, verdict.message, { retryable }));
      }
      await sleep(backoffMs(idleRounds + 2));
    }
  }

  /** Yields what one replica has, and returns only once the feed has reached its end. */
  async *#read(replica: Replica, patienceMs: number, timeoutMs: number): AsyncGenerator<FeedPart, void> {
    let history = this.#position?.history;
    let writes: WriteLine[] = []; // They wait here until a mark has named their history.
    let unfinished = "";
    for await (const chunk of replica.stream(this.#path(), patienceMs)) {
      unfinished += chunk;
      if (!chunk.includes("\n")) continue;
      const lines = unfinished.split("\n");
      unfinished = lines.pop() ?? "";
      let through: number | undefined;
      let refusal: Refusal | undefined;
      for (const line of lines.map((text) => JSON.parse(text) as Line)) {
        if ("code" in line) {
          refusal = line;
        } else if ("through" in line) {
          ({ through, history } = line);
        } else {
          writes.push(line);
          through = line.index;
        }
      }
      if (history && through !== undefined) {
        this.#position = { index: through, history };
        const shapes = await this.#shapes(writes, history, timeoutMs);
        yield { writes: writes.map((line) => writeOf(line, shapes)), position: { index: through, history } };
        writes = [];
        if (through >= (this.#query.until ?? Infinity)) return;
      }
      if (refusal) throw Setback.from(refusal);
    }
    throw new Setback("unreachable", `${replica.address} ended the feed early`);
  }

  /** Returns those of each version that some writes or their steps ran under. */
  async #shapes(writes: readonly WriteLine[], history: string, timeoutMs: number): Promise<Map<number, Shapes>> {
    const shapes = new Map<number, Shapes>();
    try {
      for (const { version } of writes.flatMap((write) => [write, ...(write.steps ?? [])])) {
        if (!version || shapes.has(version)) continue;
        shapes.set(version, await this.#versions.shapes(history, version, performance.now() + timeoutMs));
      }
    } catch (error) {
      throw new Refused(Setback.caught(error)); // The request has had the whole timeout, at every replica.
    }
    return shapes;
  }

  #filters(): URLSearchParams {
    const { methods = [], keys = [], events = [] } = this.#query;
    const query = new URLSearchParams();
    methods.forEach((method) => query.append("method", method));
    keys.forEach((key) => query.append("key", key));
    events.forEach((event) => query.append("event", event));
    return query;
  }

  #path(): string {
    const query = this.#filters();
    query.set("integers", "strings");
    query.set("until", String(this.#query.until ?? 0));
    if (this.#position) {
      query.set("after", String(this.#position.index));
      query.set("history", this.#position.history ?? "");
    }
    return `/v1/feed?${query}`;
  }
}

function writeOf(line: WriteLine, shapes: ReadonlyMap<number, Shapes>): Write {
  const { index, version = 0, caller = "", method = "", keys = [], outcome = "", reason = "" } = line;
  const own = shapes.get(version);
  return {
    index,
    version,
    time: new Date(line.time),
    caller,
    method,
    keys,
    outcome,
    reason,
    events: eventsOf(line.events, own),
    steps: line.steps?.map((step) => stepOf(step, shapes.get(step.version))) ?? [],
    raw: line,
    args: (type) => decode(type, line.args, own?.get(`arguments ${method}`)),
    reply: (type) => decode(type, line.reply, own?.get(`reply ${method}`)),
  };
}

function stepOf({ key, step, version, time, outcome, reason = "", events }: StepLine, shapes: Shapes | undefined): Step {
  return { key, name: step, version, time: new Date(time), outcome, reason, events: eventsOf(events, shapes, key) };
}

function eventsOf(events: EventLine[] | undefined, shapes: Shapes | undefined, keyOfStep = ""): Event[] {
  return (events ?? []).map((raw) => ({
    key: raw.key ?? keyOfStep,
    name: raw.name,
    raw,
    value: (type) => decode(type, raw.value, shapes?.get(`event ${raw.name}`)),
  }));
}
