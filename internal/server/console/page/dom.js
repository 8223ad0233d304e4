// Builds elements and words. Nothing is ever parsed as HTML.

function build(element, classes, children) {
  element.classList.add(...classes);
  for (const child of children.flat(Infinity)) {
    if (child?.constructor === Object) {
      for (const [name, value] of Object.entries(child)) element.setAttribute(name, value);
    } else if (child) {
      element.append(child);
    }
  }
  return element;
}

// h("p.faint", {title: "x"}, "text", child) makes an element, leaving out false and empty children.
export function h(selector, ...children) {
  const [tag, ...classes] = selector.split(".");
  return build(document.createElement(tag), classes, children);
}

export function svg(selector, ...children) {
  const [tag, ...classes] = selector.split(".");
  return build(document.createElementNS("http://www.w3.org/2000/svg", tag), classes, children);
}

// show fills an element, unless it would look the same, so that a selection survives. A part that the reader has unfolded stays so.
export function show(id, ...children) {
  const old = document.getElementById(id);
  const fresh = build(old.cloneNode(false), [], children);
  if (old.querySelector("details[open]")) fresh.querySelector("details")?.setAttribute("open", "");
  if (!fresh.isEqualNode(old)) old.replaceChildren(...fresh.childNodes);
}

export const pill = (tone, text) => h(`span.pill.${tone}`, text);
export const toned = (tone, text) => h(`span.toned.${tone}`, text);
export const faint = (...text) => h("span.faint", text);
export const heading = (title, aside) => h("div.heading", h("h2", title), aside);
export const row = (left, right) => h("div.row", left instanceof Node ? left : faint(left), h("span", right));
export const table = (titles, rows) =>
  h("table", h("tr", titles.map((title) => h("th", title))), rows.map((cells) => h("tr", cells.map((cell) => h("td", cell)))));

export function bar(tone, share) {
  const filled = h("div");
  filled.style.width = `${100 * share}%`;
  return h(`div.bar.${tone}`, { role: "progressbar", "aria-valuenow": Math.floor(100 * share) }, filled);
}

// prose sets `commands` in a message as code.
export const prose = (text) => text.split("`").map((part, i) => (i % 2 ? h("code", part) : part));
export const capital = (text) => text.replace(/^./, (first) => first.toUpperCase());
export const sentence = (text) => prose(capital(text).replace(/\.?$/, "."));

export const count = (n) => Math.round(n).toLocaleString("en");
export const some = (n, thing) => `${count(n)} ${thing}${n === 1 ? "" : "s"}`;
export const brief = (n) => n.toLocaleString("en", { notation: "compact", maximumSignificantDigits: 3 });
export const percent = (share) => share.toLocaleString("en", { style: "percent", maximumSignificantDigits: 2 });
export const wait = (ms) => (ms >= 1000 ? `${brief(ms / 1000)} s` : `${ms < 10 ? +ms.toFixed(1) : Math.round(ms)} ms`);
export const span = (s) => (s < 120 ? `${Math.max(Math.round(s), 1)} s` : `${count(s / 60)} min`);
export const seconds = (time) => Date.parse(time) / 1000;
export const date = (time) => time.slice(0, 19).replace("T", " ");
export const clock = (at) => new Date(at * 1000).toISOString().slice(11, 19);

export function bytes(n) {
  const power = Math.min(Math.floor(Math.log2(Math.max(n, 1)) / 10), 4);
  return `${+(n / 1024 ** power).toPrecision(3)} ${["bytes", "KiB", "MiB", "GiB", "TiB"][power]}`;
}
