// Checks values and turns them into JSON text, and turns parsed JSON back into values.

/** A value as it comes from a replica: no field is missing, and every 64-bit integer is a `bigint`. */
export type Received<T> = [T] extends [number | string | boolean | Uint8Array]
  ? T
  : [T] extends [bigint | number]
    ? bigint
    : T extends readonly (infer Item)[]
      ? readonly Received<Item>[]
      : { [Property in keyof T]-?: Received<Exclude<T[Property], undefined>> };

/** A type without its lists, which JSON shows, and with all integers alike. A struct's has its fields' shapes. */
export type Shape = string | { readonly [name: string]: Shape };

/** How values of one type travel. */
export interface Codec<T> {
  readonly shape: Shape;
  /** Trusts nothing about the value, since JavaScript may call too. */
  encode(value: T): string;
  /** Takes `undefined` for a field that is absent, and so zero. */
  decode(json: unknown): Received<T>;
}

/** A value that its field cannot hold. */
export class Misfit extends TypeError {
  readonly #problem: string;
  readonly #path: string;

  constructor(problem: string, path = "") {
    super(`${path.replace(/^\./, "") || "the value"} ${problem}`);
    this.#problem = problem;
    this.#path = path;
  }

  static under(parent: string, error: unknown): unknown {
    return error instanceof Misfit ? new Misfit(error.#problem, parent + error.#path) : error;
  }
}

function misfit(problem: string): never {
  throw new Misfit(problem);
}

/** Reads a value, given the shape that its own version gives it, if that is known. */
export function decode<T>(type: Codec<T>, json: unknown, described: Shape | undefined): Received<T> {
  if (described !== undefined) compare(type.shape, described, "");
  return type.decode(json);
}

function compare(own: Shape, described: Shape, path: string): void {
  if (typeof own === "string" || typeof described === "string") {
    if (own !== described) throw new Misfit(`has the type ${typeof described === "string" ? described : "struct"} in its version`, path);
    return;
  }
  for (const [name, shape] of Object.entries(own)) {
    const other = Object.hasOwn(described, name) ? described[name] : undefined;
    if (other !== undefined && other !== shape) compare(shape, other, `${path}.${name}`);
  }
}

export const bool: Codec<boolean> = {
  shape: "bool",
  encode: (value) => (typeof value === "boolean" ? String(value) : misfit("must be a boolean")),
  decode: (json = false) => (typeof json === "boolean" ? json : misfit("must be a boolean")),
};

const DIGITS = /^-?\d+$/;

function narrow(least: number, most: number): Codec<number> {
  const problem = `must be an integer from ${least} to ${most}`;
  return {
    shape: "integer",
    encode: (value) => (Number.isInteger(value) && value >= least && value <= most ? String(value) : misfit(problem)),
    decode(json = 0) {
      const value = typeof json === "string" && DIGITS.test(json) ? Number(json) : json; // An upgrade may widen it.
      return typeof value === "number" && Number.isSafeInteger(value) ? value : misfit(problem);
    },
  };
}

function wide(least: bigint, most: bigint): Codec<bigint | number> {
  const problem = `must be an integer from ${least} to ${most}, and a bigint if it is beyond 2^53 - 1`;
  return {
    shape: "integer",
    encode(value) {
      const exact = typeof value === "bigint" || Number.isSafeInteger(value);
      return exact && value >= least && value <= most ? String(value) : misfit(problem);
    },
    decode(json = 0) {
      if (typeof json === "string" && DIGITS.test(json)) return BigInt(json);
      return typeof json === "number" && Number.isSafeInteger(json) ? BigInt(json) : misfit("must be an integer");
    },
  };
}

export const int8 = narrow(-(2 ** 7), 2 ** 7 - 1);
export const int16 = narrow(-(2 ** 15), 2 ** 15 - 1);
export const int32 = narrow(-(2 ** 31), 2 ** 31 - 1);
export const int64 = wide(-(2n ** 63n), 2n ** 63n - 1n);
export const uint8 = narrow(0, 2 ** 8 - 1);
export const uint16 = narrow(0, 2 ** 16 - 1);
export const uint32 = narrow(0, 2 ** 32 - 1);
export const uint64 = wide(0n, 2n ** 64n - 1n);

const NOT_FINITE = new Map<unknown, number>([["NaN", NaN], ["+Inf", Infinity], ["-Inf", -Infinity]]);

export const float64: Codec<number> = {
  shape: "float64",
  encode(value) {
    if (typeof value !== "number") return misfit("must be a number");
    return Object.is(value, -0) ? "-0" : `"${value}"`; // As a string, it can also be NaN or infinite.
  },
  decode: (json = 0) => (typeof json === "number" ? json : (NOT_FINITE.get(json) ?? misfit("must be a number"))),
};

export const string: Codec<string> = {
  shape: "string",
  encode(value) {
    if (typeof value !== "string") return misfit("must be a string");
    return /\p{Surrogate}/u.test(value) ? misfit("has half of a surrogate pair") : JSON.stringify(value);
  },
  decode: (json = "") => (typeof json === "string" ? json : misfit("must be a string")),
};

export const bytes: Codec<Uint8Array> = {
  shape: "bytes",
  encode(value) {
    if (!(value instanceof Uint8Array)) return misfit("must be a Uint8Array");
    return `"${Buffer.from(value.buffer, value.byteOffset, value.byteLength).toString("base64")}"`;
  },
  decode: (json) => new Uint8Array(Buffer.from(string.decode(json), "base64")),
};

/** Makes the codec of a list. The replica fills an array that is shorter than its length with zeros. */
export function list<T>(item: Codec<T>, length = Infinity): Codec<readonly T[]> {
  return {
    shape: item.shape,
    encode(value) {
      if (!Array.isArray(value)) return misfit("must be an array");
      if (value.length > length) return misfit(`must have at most ${length} items`);
      const items: string[] = [];
      try {
        for (const each of value) items.push(item.encode(each));
      } catch (error) {
        throw Misfit.under(`[${items.length}]`, error);
      }
      return `[${items.join()}]`;
    },
    decode: (json = []) => (Array.isArray(json) ? json.map((each) => item.decode(each)) : misfit("must be an array")),
  };
}

/** One field of a struct, under its name in JSON. */
export interface Field {
  readonly name: string;
  readonly codec: Codec<unknown>;
  readonly required: boolean;
}

export function field<T>(name: string, codec: Codec<T>): Field {
  return { name, codec: codec as Codec<unknown>, required: false };
}

export function required<T>(name: string, codec: Codec<T>): Field {
  return { ...field(name, codec), required: true };
}

function objectOf(value: unknown): Readonly<Record<string, unknown>> {
  const isObject = typeof value === "object" && value !== null && !(Symbol.iterator in value);
  return isObject ? (value as Record<string, unknown>) : misfit("must be an object");
}

/** Makes the codec of a struct. It refuses a property that it does not know, and ignores such a field of a reply. */
export function struct<T>(properties: { readonly [Property in keyof T]-?: Field }): Codec<T> {
  const fields = Object.entries<Field>(properties);
  return {
    shape: Object.fromEntries(fields.map(([, { name, codec }]) => [name, codec.shape])),
    encode(value) {
      const object = objectOf(value);
      for (const property in object) {
        if (!Object.hasOwn(properties, property)) throw new Misfit("is not a field", `.${property}`);
      }
      let text = "";
      for (const [property, { name, codec, required }] of fields) {
        const member = object[property];
        if (member === undefined && !required) continue;
        try {
          text += `${text && ","}"${name}":${member === undefined ? misfit("is required") : codec.encode(member)}`;
        } catch (error) {
          throw Misfit.under(`.${property}`, error);
        }
      }
      return `{${text}}`;
    },
    decode(json = {}) {
      const object = objectOf(json);
      const value: Record<string, unknown> = {};
      for (const [property, { name, codec }] of fields) {
        try {
          value[property] = codec.decode(Object.hasOwn(object, name) ? object[name] : undefined);
        } catch (error) {
          throw Misfit.under(`.${property}`, error);
        }
      }
      return value as Received<T>;
    },
  };
}
