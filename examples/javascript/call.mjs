// Calls a method over HTTP/2, exactly once, whichever replicas are up. No integer is rounded either way.
//
//     node call.mjs prod/caller topup '{"account": "alice", "amount": "9007199254740993"}'

import { randomUUID } from "node:crypto";
import { readFileSync } from "node:fs";
import { connect } from "node:http2";
import { text } from "node:stream/consumers";
import { setTimeout as sleep } from "node:timers/promises";

const [folder, method, args = "{}"] = process.argv.slice(2);
const read = (name) => readFileSync(`${folder}/${name}`);
const credentials = { ca: read("ca.pem"), cert: read("cert.pem"), key: read("key.pem") };
const { replicas } = JSON.parse(read("cluster.json"));

async function post(address, key, body) {
  const session = connect(`https://${address}`, credentials).on("error", () => {}); // The request hears of it too.
  try {
    const headers = { ":method": "POST", ":path": `/v1/call/${method}?integers=strings`, "idempotency-key": key };
    return JSON.parse(await text(session.request(headers, { signal: AbortSignal.timeout(5000) }).end(body)));
  } catch (error) {
    return { code: "unreachable", message: error.message, retryable: true };
  } finally {
    session.destroy();
  }
}

// The key is kept for five minutes, so one minute of resending is safe.
async function call(body) {
  const key = randomUUID();
  for (let tries = 0, giveUp = Date.now() + 60_000; ; tries++) {
    const answer = await post(replicas[tries % replicas.length].client, key, body);
    if (answer.outcome) return answer;
    if (!answer.retryable || Date.now() > giveUp) throw new Error(`${answer.code}: ${answer.message}`);
    await sleep(Math.min(50 * tries, 1000));
  }
}

// 64-bit integers travel as strings. BigInt(answer.reply.balance) reads one, and String(amount) writes one.
const { outcome, index, reply } = await call(args);
console.log(`${outcome} at index ${index}: ${JSON.stringify(reply)}`);
