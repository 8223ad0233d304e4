// Draws the rate and the wait over one stretch of time, with upgrades marked.

import { brief, clock, count, h, show, svg, wait } from "./dom.js";

const left = 48;

function declinesIn(second) {
  const most = (second?.declines ?? []).toSorted((a, b) => b.calls - a.calls).slice(0, 2);
  return most.length > 0 && ` (${most.map((d) => `${count(d.calls)} ${d.method} in version ${d.version}`).join(", ")})`;
}

const charts = {
  rate: {
    label: "Calls a second", top: 20, bottom: 6, least: 10, tick: brief, exact: count,
    lines: [
      { name: "answered", tone: "rate", filled: true, of: (s) => s?.answered ?? 0 },
      { name: "declined", tone: "plain", rare: true, of: (s) => s?.declined ?? 0, detail: declinesIn },
      { name: "failed", tone: "warn", rare: true, of: (s) => s?.failed ?? 0 },
      { name: "refused", tone: "bad", rare: true, of: (s) => s?.refused ?? 0 },
    ],
  },
  wait: {
    label: "The wait of calls", top: 6, bottom: 22, least: 1, tick: wait, exact: wait,
    lines: [
      { name: "p99", tone: "wait", filled: true, of: (s) => (s?.answered ? s.p99_ms : null) },
      { name: "median", tone: "plain", of: (s) => (s?.answered ? s.p50_ms : null) },
    ],
  },
};

// drawCharts shows the seconds up to view.end. If view.pointer is an x, the legends read off the second there.
export function drawCharts(view) {
  const times = Array.from({ length: view.span }, (_, i) => view.end - view.span + 1 + i);
  const marks = view.marks.filter((mark) => mark.until > times[0])
    .map((mark) => ({ ...mark, at: Math.min(mark.at, view.end), until: Math.min(mark.until, view.end) }));
  for (const [id, chart] of Object.entries(charts)) {
    const { clientWidth: width, clientHeight: height } = document.getElementById(id);
    const lines = chart.lines
      .map((line) => ({ ...line, values: times.map((at) => line.of(view.seconds.get(at))) }))
      .filter((line) => !line.rare || line.values.some(Boolean));
    const levels = scale(Math.max(chart.least, ...lines.flatMap((line) => line.values)));
    const floor = height - chart.bottom;
    const step = (width - left - 2) / (view.span - 1);
    const x = (at) => left + (at - times[0]) * step;
    const y = (value) => floor - (value / levels.at(-1)) * (floor - chart.top);
    const pointed = view.pointer >= left ? Math.min(Math.round((view.pointer - left) / step), view.span - 1) : null;
    const every = [10, 15, 30, 60, 120, 300].find((seconds) => seconds * step > 90);
    const labelStart = (mark) => Math.min(x(Math.max(mark.at, times[0])), width - 7 * mark.label.length);
    const upright = (selector, at) => svg(selector, { x1: x(at), x2: x(at), y1: chart.top, y2: floor });

    show(id, svg("svg", { width, height, role: "img", "aria-label": chart.label },
      levels.map((level) => [
        svg("line.grid", { x1: left, x2: width, y1: Math.round(y(level)) + 0.5, y2: Math.round(y(level)) + 0.5 }),
        svg("text", { x: left - 8, y: y(level) + 4, "text-anchor": "end" }, level ? chart.tick(level) : "0"),
      ]),
      id === "wait" && times.filter((at) => at % every === 0 && x(at) < width - 28)
        .map((at) => svg("text", { x: x(at), y: height - 4, "text-anchor": "middle" }, clock(at))),
      lines.map((line) => curve(line, line.values.map((value, i) => value !== null && [x(times[i]), y(value)]), floor)),
      marks.map((mark, i) => {
        const from = x(Math.max(mark.at, times[0]));
        const room = i + 1 < marks.length ? labelStart(marks[i + 1]) - labelStart(mark) : Infinity;
        return svg(`g.mark.${mark.tone}`,
          svg("rect.area", { x: from, y: chart.top, width: x(mark.until) - from, height: floor - chart.top }),
          mark.at >= times[0] && upright("line", mark.at),
          id === "rate" && room > 7 * mark.label.length &&
            svg("text", { x: labelStart(mark), y: 12 }, mark.label));
      }),
      pointed !== null && upright("line.cursor", times[pointed]),
    ));
    show(`${id}-legend`,
      lines.map(({ name, tone, values, detail }) => h(`span.dot.${tone}`, name,
        values[pointed] != null && [` ${chart.exact(values[pointed])}`, detail?.(view.seconds.get(times[pointed]))])),
      pointed !== null && h("span", `at ${clock(times[pointed])}`));
  }
}

// scale returns round levels, from zero to just above most.
function scale(most) {
  const unit = 10 ** Math.floor(Math.log10(most / 4));
  const step = unit * [1, 2, 5, 10].find((n) => 4 * n * unit >= most);
  return Array.from({ length: Math.ceil(most / step) + 1 }, (_, i) => i * step);
}

// curve leaves a gap wherever there is no point.
function curve(line, points, floor) {
  const runs = [[]];
  for (const point of points) {
    if (point) runs.at(-1).push(point);
    else if (runs.at(-1).length) runs.push([]);
  }
  return svg(`g.${line.tone}`, runs.filter((run) => run.length).map((run) => {
    const d = `M${run.map((point) => point.map((n) => n.toFixed(1))).join("L")}h0`;
    return [line.filled && svg("path.area", { d: `${d}V${floor}H${run[0][0]}Z` }), svg("path.curve", { d })];
  }));
}
