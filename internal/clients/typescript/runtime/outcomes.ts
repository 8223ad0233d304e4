// The ways in which a call can end.

import type { Key } from "./key.js";

/** A JSON object as it came, in which the rules' 64-bit integers are strings. */
export type Raw = Readonly<Record<string, unknown>>;

/** The result of a call that the rules ran. */
export interface Answer<Reply> {
  readonly reply: Reply;
  readonly index: number;
  readonly history: string;
  readonly version: number;
  readonly time: Date;
  /** How long a write's key is kept. */
  readonly keptUntil: Date | undefined;
  /** The whole answer, with any fields that this client does not know. */
  readonly raw: Raw;
}

/** A call that is not known to have taken effect, or a feed that cannot go on. */
export class RulebookError extends Error {}

/** The rules said no, and nothing changed. */
export class Declined extends RulebookError {
  override readonly name = "Declined";
  readonly reason: string;
  readonly answer: Answer<unknown>;

  constructor(reason: string, answer: Answer<unknown>) {
    super(reason);
    this.reason = reason;
    this.answer = answer;
  }
}

/** The rules panicked or met a limit, and nothing changed. */
export class Failed extends RulebookError {
  override readonly name = "Failed";
  readonly reason: string;
  readonly answer: Answer<undefined>;

  constructor(reason: string, answer: Answer<undefined>) {
    super(reason);
    this.reason = reason;
    this.answer = answer;
  }
}

/** No try of the call ran, and none will. */
export class Refused extends RulebookError {
  override readonly name = "Refused";
  readonly code: string;
  /** The same call may succeed later. */
  readonly retryable: boolean;

  constructor({ code, message, retryable }: Refusal) {
    super(`${code}: ${message}`);
    this.code = code;
    this.retryable = retryable;
  }
}

/** The write may have run, or may yet. To find out, make the same call again with this key. */
export class Unknown extends RulebookError {
  override readonly name = "Unknown";
  readonly code: string;
  readonly key: Key;

  constructor({ code, message }: Refusal, key: Key) {
    super(`${code}: ${message} (the write may have run; its key is ${key.name})`);
    this.code = code;
    this.key = key;
  }
}

/** An error as a replica writes it. */
export interface Refusal {
  readonly code: string;
  readonly message: string;
  readonly retryable: boolean;
  readonly unknown: boolean;
}

/** Why one try got no answer. It never leaves the client. */
export class Setback extends Error implements Refusal {
  readonly code: string;
  readonly retryable: boolean;
  readonly unknown: boolean;

  constructor(code: string, message: string, { retryable = true, unknown = false } = {}) {
    super(message);
    this.code = code;
    this.retryable = retryable;
    this.unknown = unknown;
  }

  static from(refusal: Refusal): Setback {
    return new Setback(refusal.code, refusal.message, refusal);
  }

  /** Returns what was caught if it is a setback, and otherwise throws it on. */
  static caught(error: unknown): Setback {
    if (error instanceof Setback) return error;
    throw error;
  }
}
