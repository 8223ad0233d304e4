// Reads the feed from one replica after another, with no gap or repeat.

import { setTimeout as sleep } from "node:timers/promises";

import { backoffMs, type Cluster } from "./cluster.js";
import type { Codec, Received } from "./codec.js";
import { type Raw, type Refusal, Refused, Setback } from "./outcomes.js";
import type { Replica } from "./replica.js";

/** In this time a replica sends five progress marks. */
const SILENCE_MS = 1000;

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
  #position: Position | undefined;

  constructor(query: FeedQuery) {
    if (query.until !== undefined && !(query.until >= 1)) throw new RangeError("until is an index, from 1");
    this.#query = query;
    this.#position = query.after;
  }

  /** Tries the replicas in rounds. Each may hold another stretch, so one refusal is not the last word. */
  async *follow(cluster: Cluster, timeoutMs: number): AsyncGenerator<FeedPart, void> {
    let heardAt = performance.now();
    for (let idleRounds = 1; !cluster.closed; idleRounds++) {
      let final: Setback | undefined;
      let passing: Setback | undefined;
      for (const replica of [...cluster.replicas].sort((a, b) => a.shunnedAt - b.shunnedAt)) {
        try {
          // Patience grows, since a slow link takes long over a large part.
          for await (const part of this.#read(replica, SILENCE_MS * Math.max(idleRounds, 1))) {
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
  async *#read(replica: Replica, patienceMs: number): AsyncGenerator<FeedPart, void> {
    let history = this.#position?.history;
    let writes: Write[] = []; // They wait here until a mark has named their history.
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
          writes.push(writeOf(line));
          through = line.index;
        }
      }
      if (history && through !== undefined) {
        this.#position = { index: through, history };
        yield { writes, position: { index: through, history } };
        writes = [];
        if (through >= (this.#query.until ?? Infinity)) return;
      }
      if (refusal) throw Setback.from(refusal);
    }
    throw new Setback("unreachable", `${replica.address} ended the feed early`);
  }

  #path(): string {
    const { until = 0, methods = [], keys = [], events = [] } = this.#query;
    const query = new URLSearchParams({ integers: "strings", until: String(until) });
    if (this.#position) {
      query.set("after", String(this.#position.index));
      query.set("history", this.#position.history ?? "");
    }
    methods.forEach((method) => query.append("method", method));
    keys.forEach((key) => query.append("key", key));
    events.forEach((event) => query.append("event", event));
    return `/v1/feed?${query}`;
  }
}

function writeOf(line: WriteLine): Write {
  const { index, version = 0, caller = "", method = "", keys = [], outcome = "", reason = "" } = line;
  return {
    index,
    version,
    time: new Date(line.time),
    caller,
    method,
    keys,
    outcome,
    reason,
    events: eventsOf(line.events),
    steps: line.steps?.map(stepOf) ?? [],
    raw: line,
    args: (type) => type.decode(line.args),
    reply: (type) => type.decode(line.reply),
  };
}

function stepOf({ key, step, version, time, outcome, reason = "", events }: StepLine): Step {
  return { key, name: step, version, time: new Date(time), outcome, reason, events: eventsOf(events, key) };
}

function eventsOf(events: EventLine[] = [], keyOfStep = ""): Event[] {
  return events.map((raw) => ({ key: raw.key ?? keyOfStep, name: raw.name, raw, value: (type) => type.decode(raw.value) }));
}
