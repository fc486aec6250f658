// The last three minutes, second by second.

import { element, millis, rate } from "./text.js";

const [SHORTEST_SPAN_S, SPAN_S] = [20, 180];
/** The latest seconds may still change, since nodes do not count them at the same instant. */
const UNSETTLED_S = 3;
const [HEIGHT, LEFT, TOP, BOTTOM] = [124, 42, 8, 18];
const PLOTS = [
  { title: "Throughput", show: rate, series: { reads_per_s: "reads/s", updates_per_s: "updates/s" } },
  { title: "Read latency, in the node", show: millis, series: { read_p99_ms: "p99", read_p50_ms: "median" } },
  { title: "Runs", show: rate, most: 12, series: { max_runs: "in the deepest tree" } },
  { title: "Object storage", show: rate, series: { gets_per_s: "GETs/s", puts_per_s: "PUTs/s" } },
];

/** By the serving node's uptime. What was seen stays, even when a node that did it has died. */
const seconds = new Map();
let [now, total, pointed] = [0, {}, null];

export function showPlots(status) {
  const uptime = status.nodes.find((node) => node.address === status.served_by).uptime_s;
  if (uptime < now) seconds.clear();
  const settled = seconds.size ? now - UNSETTLED_S : -Infinity;
  [now, total] = [uptime, status.total];
  (status.history ?? []).toReversed().forEach((second, ago) => now - ago > settled && seconds.set(now - ago, second));
  for (const at of seconds.keys()) if (at <= now - SPAN_S) seconds.delete(at);
  draw();
}

const cards = PLOTS.map((plot) => {
  const [values, svg] = [element("div", { className: "values" }), shape("svg", { role: "img", "aria-label": plot.title })];
  svg.onpointermove = ({ clientX }) => {
    const { left, width } = svg.getBoundingClientRect();
    pointed = Math.round(Math.min(1, Math.max(0, (left + width - clientX) / (width - LEFT))) * span());
    draw();
  };
  svg.onpointerleave = () => draw((pointed = null));
  document.querySelector("#plots").append(element("div", { className: "card plot" }, element("h3", {}, plot.title), values, svg));
  return { ...plot, values, svg };
});
addEventListener("resize", () => draw());

/** A young cluster's short past gets the whole width. */
function span() {
  return Math.max(SHORTEST_SPAN_S, now - Math.min(...seconds.keys()));
}

function draw() {
  const shown = pointed === null ? total : (seconds.get(now - pointed) ?? {});
  for (const card of cards) {
    const value = ([key, name], index) =>
      element("div", { className: `series-${index}` }, element("strong", {}, card.show(shown[key])), element("small", {}, name));
    card.values.replaceChildren(...Object.entries(card.series).map(value));
    card.svg.replaceChildren(...chart(card, card.svg.clientWidth, span()));
  }
}

function chart({ series, show, most }, width, spanS) {
  const keys = Object.keys(series);
  const peaks = [...seconds.values()].map((second) => Math.max(...keys.map((key) => second[key] ?? 0)));
  const [highest, top] = [Math.max(0, ...peaks), most ?? ceiling(peaks)];
  const x = (ago) => +(width - (ago / spanS) * (width - LEFT)).toFixed(1);
  const y = (value) => +(HEIGHT - BOTTOM - Math.min(value / top, 1) * (HEIGHT - BOTTOM - TOP)).toFixed(1);
  const grid = [0, top / 2, top].flatMap((value) => [
    shape("line", { x1: LEFT, x2: width, y1: y(value), y2: y(value) }),
    shape("text", { x: LEFT - 6, y: y(value) + 3.5, "text-anchor": "end" }, value ? show(value) : "0"),
  ]);
  const times = [
    shape("text", { x: LEFT, y: HEIGHT - 3 }, spanS < SPAN_S - 1 ? `${spanS} s ago` : `${SPAN_S / 60} min ago`),
    shape("text", { x: (LEFT + width) / 2, y: HEIGHT - 3, "text-anchor": "middle" }, highest > top ? `↑ peak ${show(highest)}` : ""),
    shape("text", { x: width, y: HEIGHT - 3, "text-anchor": "end" }, pointed ? `${pointed} s ago` : "now"),
  ];
  const curves = keys.map((key, index) =>
    stretches(key, spanS).flatMap((stretch) => {
      const points = stretch.map(([ago, value]) => `${x(ago)},${y(value)}`).join(" ");
      const [first, last] = [stretch[0][0], stretch.at(-1)[0]];
      return [
        shape("path", { class: `area series-${index}`, d: `M${x(first)},${y(0)} ${points} ${x(last)},${y(0)}` }),
        shape("path", { class: `curve series-${index}`, d: `M${points} h0` }),
      ];
    }),
  );
  const cursor = pointed === null ? [] : [shape("line", { class: "cursor", x1: x(pointed), x2: x(pointed), y1: TOP, y2: y(0) })];
  return [...grid, ...times, ...curves.reverse().flat(), ...cursor];
}

/** The runs of seconds that have a value. A second with no reads has no latency. */
function stretches(key, spanS) {
  const found = [[]];
  for (let ago = spanS; ago >= 0; ago--) {
    const value = seconds.get(now - ago)?.[key];
    if (value == null) found.push([]);
    else found.at(-1).push([ago, value]);
  }
  return found.filter((stretch) => stretch.length);
}

/** A round number to end the scale at. A brief peak, such as a replay's, would flatten all the rest, so it is cut off. */
function ceiling(peaks) {
  const sorted = peaks.filter((peak) => peak > 0).sort((a, b) => a - b);
  const [usual, highest] = [sorted[Math.floor(sorted.length * 0.85)] ?? 1, sorted.at(-1) ?? 1];
  const value = highest > 4 * usual ? 2 * usual : highest;
  const power = 10 ** Math.floor(Math.log10(value));
  return [1, 2, 3, 4, 6, 8, 10].find((step) => step * power >= value) * power;
}

function shape(tag, attributes, text = "") {
  const made = document.createElementNS("http://www.w3.org/2000/svg", tag);
  Object.entries(attributes).forEach(([name, value]) => made.setAttribute(name, value));
  made.textContent = text;
  return made;
}
