import { randomUUID } from "node:crypto";

const MINUTE = 60_000;
const HOUR = 60 * MINUTE;

/**
 * Makes a write run at most once, however often and however late it is sent.
 *
 * Every copy must have the same name, `firstSent` and lifetime, so take them from what you have stored, such as an
 * order's number and the time when it was made. Until the lifetime has passed since `firstSent`, a copy runs or gets
 * the first answer. A later one never runs.
 */
export class Key {
  readonly name: string;
  readonly firstSent: Date;
  readonly lifetimeMs: number;

  constructor(name: string, firstSent: Date, lifetimeMs: number = 24 * HOUR) {
    if (typeof name !== "string" || !/^[!-~]([ -~]{0,253}[!-~])?$/.test(name)) {
      throw new RangeError("a key's name is 1 to 255 printable ASCII characters, with no space at either end");
    }
    if (!(firstSent instanceof Date) || Number.isNaN(firstSent.getTime())) {
      throw new TypeError("firstSent must be a valid Date");
    }
    if (!(lifetimeMs >= 1000 && lifetimeMs <= 25 * HOUR)) {
      throw new RangeError("a key's lifetime is from one second to 25 hours");
    }
    this.name = name;
    this.firstSent = new Date(firstSent);
    this.lifetimeMs = lifetimeMs;
  }

  /** Returns a new key that lasts five minutes, as for a write that is given none. */
  static random(): Key {
    return new Key(randomUUID(), new Date(), 5 * MINUTE);
  }
}

const calls = new WeakMap<Key, number>();

/** Changes the count of a key's calls that ran or may run, and returns it. */
export function countCall(key: Key, change: 1 | -1): number {
  const count = (calls.get(key) ?? 0) + change;
  calls.set(key, count);
  return count;
}

export function headersOf(key: Key): Record<string, string> {
  // The deadline also binds a replica that is too old to know the time of first sending.
  const deadline = Math.min(Date.now() + MINUTE, key.firstSent.getTime() + Math.max(key.lifetimeMs, MINUTE));
  return {
    "idempotency-key": key.name,
    "idempotency-first-sent": key.firstSent.toISOString(),
    "idempotency-lifetime": String(Math.ceil(key.lifetimeMs / 1000)),
    "idempotency-deadline": new Date(deadline).toISOString(),
  };
}
