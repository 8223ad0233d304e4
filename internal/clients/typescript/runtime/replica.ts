// The connections to one replica, over HTTP/2.

import * as http2 from "node:http2";
import * as net from "node:net";
import * as tls from "node:tls";

import { type Raw, type Refusal, Setback } from "./outcomes.js";

/** A name in every replica's certificate, whatever its address. */
const ANY_REPLICA = "replica.rulebook.invalid";
const WINDOW_BYTES = 4 << 20;
const OUTCOMES: unknown[] = ["ok", "declined", "failed"];
/** An address with no site may be a balancer's. If it gives these refusals for so long, a new connection may fare better. */
const OUT_OF_SERVICE = ["no_majority", "joining", "halted", "relay_revoked"];
const RECONNECT_MS = 2000;

/** One session. It never keeps the process alive: the timer of each request does that. */
class Connection {
  readonly session: http2.ClientHttp2Session;
  /** Settles when the handshake ends, with the reason if that failed. */
  readonly opened: Promise<Setback | undefined>;
  heardAt = 0;
  refusingSince = 0;
  #users = 0;
  #retired = false;
  readonly #socket: net.Socket;

  constructor({ address, host, port, credentials }: Replica) {
    const socket = credentials
      ? tls.connect({ host, port, secureContext: credentials, servername: ANY_REPLICA, ALPNProtocols: ["h2"] })
      : net.connect({ host, port });
    this.#socket = socket;
    this.session = http2.connect(`${credentials ? "https" : "http"}://${address}`, {
      createConnection: () => socket,
      settings: { initialWindowSize: WINDOW_BYTES },
    });
    this.session.unref();
    this.opened = new Promise((resolve) => {
      this.session.once("connect", () => {
        if (!this.session.destroyed) this.session.setLocalWindowSize(WINDOW_BYTES);
        resolve(undefined);
      });
      this.session.on("error", (error: Error) => {
        const untrusted = socket instanceof tls.TLSSocket && socket.authorizationError;
        resolve(new Setback(untrusted ? "untrusted" : "unreachable", `${address}: ${error.message}`));
      });
      this.session.once("close", () => resolve(new Setback("unreachable", `${address}: the connection closed`)));
    });
  }

  get usable(): boolean {
    return !this.#retired && !this.session.closed && !this.session.destroyed;
  }

  enter(): void {
    this.#users++;
  }

  leave(): void {
    this.#users--;
    if (this.#retired) this.retire();
  }

  /** Takes no more requests, and ends with the last. It does not wait for the replica, which may be frozen. */
  retire(): void {
    this.#retired = true;
    if (this.#users === 0) {
      this.session.destroy();
      this.#socket.destroy();
    }
  }
}

/** Shares one connection between all calls. Every failure is a Setback. */
export class Replica {
  readonly address: string;
  readonly host: string;
  readonly port: number;
  readonly site: string;
  readonly credentials: tls.SecureContext | undefined;
  /** When it last failed, or 0 if it has served since. */
  shunnedAt = 0;
  /** When a try began that was cut short, or 0 if it has served since. */
  silentSince = 0;
  probedAt = 0;
  observer: boolean;
  #shared: Connection | undefined;

  constructor(address: string, site: string, credentials: tls.SecureContext | undefined, observer: boolean) {
    const [, inBrackets, name, port] = /^(?:\[([\d:.a-f]+)\]|([\w.-]+)):(\d{1,5})$/i.exec(address) ?? [];
    const host = inBrackets ?? name;
    if (host === undefined || Number(port) > 65_535) {
      throw new TypeError(`a replica's address is HOST:PORT, not ${JSON.stringify(address)}`);
    }
    this.address = address;
    this.host = host;
    this.port = Number(port);
    this.site = site;
    this.credentials = credentials;
    this.observer = observer;
  }

  /** Returns the answer to a call, or to a GET if there is no body. Silence counts only if the try is fair. */
  async ask(path: string, headers: Record<string, string>, body: string | undefined, patienceMs: number, fair: boolean): Promise<Raw> {
    if (!this.#shared?.usable) this.#shared = new Connection(this);
    const connection = this.#shared;
    const began = performance.now();
    const silence = new Silence(this.address, patienceMs);
    let stream: http2.ClientHttp2Stream | undefined;
    connection.enter();
    try {
      await this.#open(connection, silence);
      stream = connection.session.request({ ":method": body ? "POST" : "GET", ":path": path, ...headers });
      if (body) stream.end(body);
      const [status, text] = await silence.limit(responseOf(stream));
      connection.heardAt = performance.now();
      if (status !== 200) throw refusalIn(text);
      const answer = JSON.parse(text) as Raw;
      if (body && !OUTCOMES.includes(answer["outcome"])) throw new Error("the outcome is none that this client knows");
      return answer;
    } catch (error) {
      stream?.close(http2.constants.NGHTTP2_CANCEL);
      const setback = this.#setbackOf(error, stream !== undefined);
      if (connection.heardAt < began && (fair || setback.code !== "silent")) connection.retire();
      if (!this.site && OUT_OF_SERVICE.includes(setback.code)) {
        connection.refusingSince ||= performance.now();
        if (performance.now() - connection.refusingSince >= RECONNECT_MS) connection.retire();
      }
      throw setback;
    } finally {
      silence.end();
      connection.leave();
    }
  }

  /** Yields the body of a GET as it arrives, over a connection of its own. */
  async *stream(path: string, patienceMs: number): AsyncGenerator<string, void> {
    const connection = new Connection(this);
    let silence = new Silence(this.address, patienceMs);
    try {
      await this.#open(connection, silence);
      const stream = connection.session.request({ ":path": path }).setEncoding("utf8");
      if ((await silence.limit(statusOf(stream))) !== 200) throw refusalIn(await silence.limit(textOf(stream)));
      const chunks: AsyncIterator<string> = stream[Symbol.asyncIterator]();
      for (let next = await silence.limit(chunks.next()); !next.done; next = await silence.limit(chunks.next())) {
        silence.end(); // The reader may take as long as it likes.
        yield next.value;
        silence = new Silence(this.address, patienceMs);
      }
    } catch (error) {
      throw this.#setbackOf(error, false);
    } finally {
      silence.end();
      connection.retire();
    }
  }

  disconnect(): void {
    this.#shared?.retire();
  }

  async #open(connection: Connection, silence: Silence): Promise<void> {
    const setback = await silence.limit(connection.opened);
    if (setback) throw setback;
  }

  /** Takes a broken connection, or a response that is not a replica's, for a request that may have run if it was sent. */
  #setbackOf(error: unknown, sent: boolean): Setback {
    if (!(error instanceof Setback)) return new Setback("unreachable", `${this.address}: ${error}`, { unknown: sent });
    return error.code === "silent" ? new Setback(error.code, error.message, { unknown: sent }) : error;
  }
}

/** Bounds the time that some steps take together. */
class Silence {
  readonly #timer: NodeJS.Timeout;
  #reject: ((setback: Setback) => void) | undefined;

  constructor(address: string, patienceMs: number) {
    // If the process itself was busy, what has arrived meanwhile is read first.
    const expire = () => this.#reject?.(new Setback("silent", `${address} did not answer in time`));
    this.#timer = setTimeout(() => setImmediate(expire), patienceMs);
  }

  limit<T>(step: Promise<T>): Promise<T> {
    return new Promise((resolve, reject) => {
      this.#reject = reject;
      step.then(resolve, reject);
    });
  }

  end(): void {
    clearTimeout(this.#timer);
    this.#reject = undefined;
  }
}

function statusOf(stream: http2.ClientHttp2Stream): Promise<number | undefined> {
  return new Promise((resolve, reject) => {
    stream.once("response", (headers) => resolve(headers[":status"]));
    stream.on("error", reject);
    stream.once("close", () => resolve(undefined));
  });
}

function textOf(stream: http2.ClientHttp2Stream): Promise<string> {
  return new Promise((resolve, reject) => {
    let text = "";
    stream.setEncoding("utf8").on("data", (chunk: string) => (text += chunk));
    stream.on("error", reject);
    stream.once("close", () => resolve(text));
  });
}

function responseOf(stream: http2.ClientHttp2Stream): Promise<[number | undefined, string]> {
  return Promise.all([statusOf(stream), textOf(stream)]);
}

function refusalIn(text: string): Error {
  if (!text) return new Error("the connection broke");
  const refusal = JSON.parse(text) as Refusal;
  return typeof refusal.unknown === "boolean" ? Setback.from(refusal) : new Error("the response is not a replica's");
}
