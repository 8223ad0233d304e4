// The types that each version of the rules gives its values. JSON alone cannot tell a string from bytes, or from an integer.

import type { Cluster } from "./cluster.js";
import type { Shape } from "./codec.js";
import { Setback } from "./outcomes.js";
import { Places } from "./places.js";
import { send } from "./tries.js";

/** A version's shapes, under names such as "arguments pay", "reply pay" and "event paid". */
export type Shapes = ReadonlyMap<string, Shape>;

interface Description {
  readonly methods?: readonly { name: string; arguments: string; reply: string }[];
  readonly events?: readonly { name: string; value: string }[];
}

/** Asks the cluster about each version once. */
export class Versions {
  readonly #cluster: Cluster;
  readonly #known = new Map<string, Shapes>();
  readonly #asking = new Places(1);

  constructor(cluster: Cluster) {
    this.#cluster = cluster;
  }

  /** Waits for at least one try, or a caller with time for only one round trip would never learn them. */
  async shapes(history: string, version: number, wantedBy: number): Promise<Shapes> {
    const name = `${history} ${version}`;
    const known = this.#known.get(name);
    if (known) return known;
    const giveUp = Math.max(wantedBy, performance.now() + this.#cluster.patienceMs);
    if (!(await this.#asking.take(giveUp))) {
      throw new Setback("silent", `the description of version ${version} did not come in time`);
    }
    try {
      const shapes = this.#known.get(name) ?? (await this.#ask(version, giveUp));
      this.#known.set(name, shapes);
      return shapes;
    } finally {
      this.#asking.release();
    }
  }

  async #ask(version: number, giveUp: number): Promise<Shapes> {
    const { methods = [], events = [] }: Description = await send(this.#cluster, { path: `/v1/describe?version=${version}` }, giveUp);
    const shapes = new Map(events.map((event) => [`event ${event.name}`, parse(event.value)]));
    for (const method of methods) {
      shapes.set(`arguments ${method.name}`, parse(method.arguments)).set(`reply ${method.name}`, parse(method.reply));
    }
    return shapes;
  }
}

/** Reads a type such as `{account string, lines []{price int64}}`. */
function parse(text: string): Shape {
  const member = (_: string, name: string, kind: string) => `"${name}":${kind && `"${kind.includes("int") ? "integer" : kind}"`}`;
  return JSON.parse(text.replace(/([\w.-]+) (?:\[\d*\])?(\w*)/g, member)) as Shape;
}
