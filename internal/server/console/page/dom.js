// Builds elements and words. Nothing is ever parsed as HTML.

/** @typedef {unknown} Child Text, a node, attributes, something false to leave out, or a list of those. */

/** @type {(character: string) => string} */
const escaped = (character) => character.split("").map((unit) => `\\u${unit.charCodeAt(0).toString(16).padStart(4, "0")}`).join("");

// Keys, labels and reasons come from outside. A mark of direction in one would reverse the page's own words, so it is spelled out as in JSON.
/** @type {(text: unknown) => string} */
const harmless = (text) => String(text).replace(/\p{Bidi_Control}/gu, escaped);

// exactly tells a key from any other. Unless it is plain, it is a JSON string, with every invisible character but the space spelled out.
/** @type {(key: string) => string} */
export const exactly = (key) => (/[\p{C}\p{Z}\p{DI}"\\]/u.test(key) ? JSON.stringify(key).replace(/(?! )[\p{C}\p{Z}\p{DI}]/gu, escaped) : key);

/** @type {<E extends Element>(element: E, classes: string[], children: Child[]) => E} */
function build(element, classes, children) {
  element.classList.add(...classes);
  for (const child of children.flat(Infinity)) {
    if (child?.constructor === Object) {
      for (const [name, value] of Object.entries(child)) element.setAttribute(name, harmless(value));
    } else if (child) {
      element.append(child instanceof Node ? child : harmless(child));
    }
  }
  return element;
}

// h("p.faint", {title: "x"}, "text", child) makes an element, leaving out false and empty children.
/** @type {(selector: string, ...children: Child[]) => HTMLElement} */
export function h(selector, ...children) {
  const [tag, ...classes] = selector.split(".");
  return build(document.createElement(tag), classes, children);
}

/** @type {(selector: string, ...children: Child[]) => SVGElement} */
export function svg(selector, ...children) {
  const [tag, ...classes] = selector.split(".");
  return build(document.createElementNS("http://www.w3.org/2000/svg", tag), classes, children);
}

/** @type {(id: string) => HTMLElement} */
export const byID = (id) => /** @type {HTMLElement} */ (document.getElementById(id));

// show fills an element, unless it would look the same, so that a selection survives. A part that the reader has unfolded stays so.
/** @type {(id: string, ...children: Child[]) => void} */
export function show(id, ...children) {
  const old = byID(id);
  const fresh = build(/** @type {HTMLElement} */ (old.cloneNode(false)), [], children);
  if (old.querySelector("details[open]")) fresh.querySelector("details")?.setAttribute("open", "");
  if (!fresh.isEqualNode(old)) old.replaceChildren(...fresh.childNodes);
}

/** @type {(tone: string, text: Child) => HTMLElement} */
export const pill = (tone, text) => h(`span.pill.${tone}`, text);
/** @type {(tone: string, text: Child) => HTMLElement} */
export const toned = (tone, text) => h(`span.toned.${tone}`, text);
/** @type {(...text: Child[]) => HTMLElement} */
export const faint = (...text) => h("span.faint", text);
/** @type {(title: string, aside?: Child) => HTMLElement} */
export const heading = (title, aside) => h("div.heading", h("h2", title), aside);
/** @type {(left: Child, right: Child) => HTMLElement} */
export const row = (left, right) => h("div.row", left instanceof Node ? left : faint(left), h("span", right));
/** @type {(titles: Child[], rows: Child[][]) => HTMLElement} */
export const table = (titles, rows) =>
  h("table", h("tr", titles.map((title) => h("th", title))), rows.map((cells) => h("tr", cells.map((cell) => h("td", cell)))));

/** @type {(tone: string, share: number) => HTMLElement} */
export function bar(tone, share) {
  const filled = h("div");
  filled.style.width = `${100 * share}%`;
  return h(`div.bar.${tone}`, { role: "progressbar", "aria-valuenow": Math.floor(100 * share) }, filled);
}

// prose sets `commands` in a message as code.
/** @type {(text: string) => Child[]} */
export const prose = (text) => text.split("`").map((part, i) => (i % 2 ? h("code", part) : part));
/** @type {(text: string) => string} */
export const capital = (text) => text.replace(/^./, (first) => first.toUpperCase());
/** @type {(text: string) => Child[]} */
export const sentence = (text) => prose(capital(text).replace(/\.?$/, "."));

/** @type {(n: number) => string} */
export const count = (n) => Math.round(n).toLocaleString("en");
/** @type {(n: number, thing: string) => string} */
export const some = (n, thing) => `${count(n)} ${thing}${n === 1 ? "" : "s"}`;
/** @type {(n: number) => string} */
export const brief = (n) => n.toLocaleString("en", { notation: "compact", maximumSignificantDigits: 3 });
/** @type {(n: number) => string} */
export const percent = (share) => share.toLocaleString("en", { style: "percent", maximumSignificantDigits: 2 });
/** @type {(n: number) => string} */
export const wait = (ms) => (ms >= 1000 ? `${brief(ms / 1000)} s` : `${ms < 10 ? +ms.toFixed(1) : Math.round(ms)} ms`);
/** @type {(n: number) => string} */
export const span = (s) => (s < 120 ? `${Math.max(Math.round(s), 1)} s` : `${count(s / 60)} min`);
/** @type {(time: string) => number} */
export const seconds = (time) => Date.parse(time) / 1000;
/** @type {(time: string) => string} */
export const date = (time) => time.slice(0, 19).replace("T", " ");
/** @type {(n: number) => string} */
export const clock = (at) => new Date(at * 1000).toISOString().slice(11, 19);

/** @type {(n: number) => string} */
export function bytes(n) {
  const power = Math.min(Math.floor(Math.log2(Math.max(n, 1)) / 10), 4);
  return `${+(n / 1024 ** power).toPrecision(3)} ${["bytes", "KiB", "MiB", "GiB", "TiB"][power]}`;
}
