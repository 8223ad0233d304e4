// Answers the suite's commands with the TypeScript client. driver_test.go lists them.

import assert from "node:assert/strict";
import { createInterface } from "node:readline";
import { setTimeout as sleep } from "node:timers/promises";

import * as till from "till-client";

let client: till.TillClient;
let retry: () => Promise<string>;
let payers: Promise<unknown>;
let follower: Promise<string[]>;
let stopped = false;
let followUntil = Infinity;
const payments: string[] = [];

function describe(write: till.Write): string {
  const events = [...write.events, ...write.steps.flatMap((step) => step.events)];
  const words: unknown[] = [write.index, write.method, write.outcome];
  if (write.method === "pay") words.push(write.args(till.PayArgs).account, write.reply(till.PayReply).balance);
  words.push(...write.steps.map((step) => step.name));
  return [...words, ...events.map((event) => `${event.key}=${event.value(till.PaidEvent).balance}`)].join("/");
}

async function pay(account: string, amount: bigint, key?: till.Key): Promise<string> {
  retry = () => pay(account, amount, key);
  try {
    const answer = await client.pay({ account, amount }, { key });
    assert(answer.keptUntil && answer.keptUntil > answer.time);
    return `ok ${answer.reply.balance}`;
  } catch (error) {
    if (error instanceof till.Unknown) retry = () => pay(account, amount, error.key);
    throw error;
  }
}

function together(count: number, work: (worker: number) => Promise<unknown>): Promise<unknown> {
  return Promise.all(Array.from({ length: count }, (_, worker) => work(worker)));
}

async function roundTrips(): Promise<void> {
  const highest = { flag: true, i8: 127, i16: 2 ** 15 - 1, i32: 2 ** 31 - 1, i64: 2n ** 63n - 1n };
  const lowest = { flag: false, i8: -128, i16: -(2 ** 15), i32: -(2 ** 31), i64: -(2n ** 63n) };
  for (const signed of [highest, lowest]) {
    const values = {
      ...signed,
      u8: 255,
      u16: 2 ** 16 - 1,
      u32: 2 ** 32 - 1,
      u64: 2n ** 64n - 1n,
      text: '"\\\n\0\u2028é😀<',
      ratios: [0.1, 0, 1e300, Infinity, -Infinity, NaN],
      blobs: [new Uint8Array(), new Uint8Array([9, 0, 255]).subarray(1)],
      pair: [2n ** 53n + 1n, 0n],
    };
    assert.deepEqual((await client.echo(values)).reply, { ...values, line: { price: 0n, tags: [] }, lines: [] });
  }
  const { reply } = await client.echo({ line: { price: 0, tags: ["a", ""] }, lines: [{ price: 3 }], pair: [1] });
  assert.deepEqual([reply.line.tags, reply.lines[0]?.price, reply.pair], [["a", ""], 3n, [1n, 0n]]);
  const names = { from: 1, class: 2, aB_2: 3, aB: 4, proto: 5, constructor_: 6, _2fa: 7, timeout: 8, key: 9 };
  const odd = await client.close_(names);
  assert.deepEqual([odd.reply, Object.values(odd.raw["reply"] as object)], [names, Object.values(names)]);
  await assert.rejects(client.pay({ account: "nobody", amount: -1 }), (error: till.Declined) => {
    assert.deepEqual(error.answer.reply, { balance: 0n });
    return true;
  });
}

async function refusesMisfits(): Promise<void> {
  const misfits: object[] = [NaN, 1.5, 2 ** 53, 2n ** 63n, "1", null, true].map((i64) => ({ i64 }));
  misfits.push({ i8: 128 }, { i32: NaN }, { u64: -1 }, { u64: 2n ** 64n }, { text: "\ud800" }, { text: 1 }, { flag: 1 });
  misfits.push({ pair: [1, 2, 3] }, { pair: [1.5] }, { blobs: ["text"] }, { lines: [null] }, { line: {} }, { typo: 1 });
  for (const misfit of misfits) {
    await assert.rejects(client.echo(misfit), { name: "TypeError", message: new RegExp(`^${Object.keys(misfit)}`) });
  }
  // @ts-expect-error The amount is required.
  await assert.rejects(client.pay({ account: "a" }), /amount is required/);
  // @ts-expect-error The key belongs in the options.
  await assert.rejects(client.pay({ account: "a", amount: 1 }, till.Key.random()), TypeError);
}

const commands: Record<string, (...words: string[]) => Promise<unknown>> = {
  async connect(folder, site, timeoutMs) {
    client = new till.TillClient({ folder, site: site === "-" ? undefined : site, timeoutMs: Number(timeoutMs) });
    return "connected";
  },
  async close() {
    client.close();
    return "closed";
  },
  async pay(account, amount, name, firstSent, lifetime) {
    const key = name ? new till.Key(name, new Date(Number(firstSent) * 1000), Number(lifetime) * 1000) : undefined;
    return pay(account, BigInt(amount), key ?? till.Key.random());
  },
  keyless: (account, amount) => pay(account, BigInt(amount)),
  again: () => retry(),
  async leave(account, amount) {
    pay(account, BigInt(amount), till.Key.random()).catch(explain);
    return "left";
  },
  hurry: async (timeoutMs) => `ok ${(await client.balance({}, { timeoutMs: Number(timeoutMs) })).reply.balance}`,
  say: async (text) => `ok ${(await client.echo({ text })).reply.text}`,
  async flood(calls, timeoutMs) {
    let unknown = 0;
    const payOnce = () => client.pay({ account: "flood", amount: 1 }, { timeoutMs: Number(timeoutMs) });
    const began = performance.now();
    const ended = together(Number(calls), () => payOnce().catch((error) => (unknown += Number(error instanceof till.Unknown))));
    const atOnce = performance.now() - began < Number(timeoutMs) / 10;
    await ended;
    return atOnce ? unknown : "stalled";
  },
  balance: async (account) => `ok ${(await client.balance({ account })).reply.balance}`,
  crash: async () => `ok ${(await client.crash()).index}`,
  stamp: async () => `ok ${(await client.stamp()).reply.serial}`,
  async start(prefix) {
    let next = 0;
    payers = together(8, async () => {
      while (!stopped) {
        const account = `${prefix}${next++}`;
        const { index, reply } = await client.pay({ account, amount: 1 });
        payments.push(`${index}/pay/ok/${account}/${reply.balance}/${account}=1`);
        await sleep(10);
      }
    });
    return "started";
  },
  paid: async () => payments.length,
  async stop() {
    stopped = true;
    await payers;
    return payments.join(" ");
  },
  async follow() {
    const read = async () => {
      const lines: string[] = [];
      for await (const part of client.feed({ after: { index: 0 } })) {
        lines.push(...part.writes.filter((write) => write.index <= followUntil).map(describe));
        if (part.position.index >= followUntil) break;
      }
      return lines;
    };
    follower = read();
    return "following";
  },
  async followed(until) {
    followUntil = Number(until);
    return (await follower).join(" ");
  },
  async feed(after, history, until, key) {
    const lines: string[] = [];
    for await (const part of client.feed({ after: { index: Number(after), history }, until: Number(until), keys: [key] })) {
      lines.push(...part.writes.map(describe));
    }
    return lines.join(" ");
  },
  async bench(items, workers, calls) {
    const lines = Array.from({ length: Number(items) }, (_, price) => ({ price, tags: ["tag"] }));
    let left = Number(calls);
    await together(Number(workers), async (worker) => {
      while (left-- > 0) {
        if (lines.length > 0) assert.equal((await client.echo({ lines })).reply.lines.length, lines.length);
        else await client.pay({ account: `bench${worker}`, amount: 1 });
      }
    });
    return "done";
  },
  async types() {
    await roundTrips();
    await refusesMisfits();
    // These are more than a connection may carry at once.
    await together(1500, async (i32) => assert.equal((await client.echo({ i32 })).reply.i32, i32));
    return "checked";
  },
};

function explain(error: unknown): string {
  if (error instanceof assert.AssertionError) throw error;
  console.error(String(error));
  if (error instanceof till.Declined || error instanceof till.Failed) return `${error.name.toLowerCase()} ${error.reason}`;
  if (error instanceof till.Refused || error instanceof till.Unknown) return `${error.name.toLowerCase()} ${error.code}`;
  return "invalid";
}

for await (const request of createInterface({ input: process.stdin })) {
  const [command, ...words] = request.split(" ");
  console.log(String(await commands[command](...words).catch(explain)));
}
