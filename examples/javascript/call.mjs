// Calls a method over HTTP/2, exactly once, whichever replicas are up. No integer is rounded either way.
//
//     node call.mjs prod/caller topup '{"account": "alice", "amount": "9007199254740993"}'
//
// For a cluster of `rulebook dev`, the folder is .rulebook. To repeat a call that got no answer, add the key that its error gives.

import { randomUUID } from "node:crypto";
import { existsSync, readFileSync } from "node:fs";
import { connect } from "node:http2";
import { text } from "node:stream/consumers";
import { setTimeout as sleep } from "node:timers/promises";

/**
 * A receipt, or else a refusal.
 * @typedef {{outcome?: string, index?: string, reason?: string, reply?: unknown, code?: string, message?: string, retryable?: boolean}} Answer
 */

// In milliseconds. The key is kept for five minutes, so one minute of resending is safe.
const HEAD_START = 250;
const ONE_TRY = 5000;
const PATIENCE = 60_000;

const [folder, method, args = "{}", key = randomUUID()] = process.argv.slice(2);
/** @param {string} name */
const read = (name) => readFileSync(`${folder}/${name}`, "utf8");
const secure = existsSync(`${folder}/ca.pem`);
const credentials = secure ? { ca: read("ca.pem"), cert: read("cert.pem"), key: read("key.pem") } : {};
const { replicas } = JSON.parse(read("cluster.json"));

/**
 * @param {string} address
 * @param {string} body
 * @param {AbortSignal} signal
 * @returns {Promise<Answer>}
 */
async function post(address, body, signal) {
  const socketOptions = { ...credentials, signal };
  const session = connect(`${secure ? "https" : "http"}://${address}`, socketOptions);
  session.on("error", () => {}); // The request hears of it too.
  try {
    const headers = { ":method": "POST", ":path": `/v1/call/${method}?integers=strings`, "idempotency-key": key };
    return JSON.parse(await text(session.request(headers, { signal: AbortSignal.timeout(ONE_TRY) }).end(body)));
  } catch (error) {
    return { code: "unreachable", message: /** @type {Error} */ (error).message, retryable: true };
  } finally {
    session.destroy();
  }
}

/**
 * A replica that is late may only be slow. So its try goes on while the next begins, and the first answer counts.
 * @param {string} body
 * @returns {Promise<Answer>}
 */
async function call(body) {
  const tries = [];
  /** @type {Answer} */
  let latest = { code: "timeout", message: "no replica answered", retryable: true };
  /** @type {(answer: Answer) => void} */
  let settle;
  const settled = new Promise((resolve) => (settle = resolve));
  try {
    for (const giveUp = Date.now() + PATIENCE; Date.now() < giveUp; ) {
      const attempt = new AbortController();
      post(replicas[tries.length % replicas.length].client, body, attempt.signal).then((answer) => {
        latest = answer;
        if (!answer.retryable) settle(answer);
      });
      tries.push(attempt);
      const wait = tries.length < replicas.length ? HEAD_START : 4 * HEAD_START; // More tries would not help a slow cluster.
      const answer = await Promise.race([settled, sleep(wait, null, { signal: attempt.signal })]);
      if (answer) return answer;
    }
    return latest;
  } finally {
    tries.forEach((attempt) => attempt.abort());
  }
}

// 64-bit integers travel as strings. BigInt(answer.reply.balance) reads one, and String(amount) writes one.
const { outcome, index, reason, reply, code, message, retryable } = await call(args);
if (retryable) throw new Error(`${code}: ${message}. The call may have run. Within three minutes, it is safe to repeat with the key ${key}`);
if (!outcome) throw new Error(`${code}: ${message}`);
console.log(`${outcome}${reason ? ` (${reason})` : ""} at index ${index}: ${JSON.stringify(reply)}`);
if (outcome === "failed") process.exitCode = 1;
