import { address } from "./address.js";
import { brief, clock, h, millis, show } from "./dom.js";

const height = 104;
const shortestSpan = 60_000; // milliseconds
const writeTarget = 15; // the p99 that writes must hold, in milliseconds

const latency = (kind) => ({
  unit: "ms",
  whole: "whole range",
  // On a linear scale, one bad second would flatten the rest of the day.
  scale: { distr: 3, range: (_, least, most) => [least < 1 ? 0.1 : 1, Math.max(most || 0, writeTarget) * 1.5] },
  format: millis,
  lines: [["p50", "p50", "leader"], ["p99", "p99", "joining"], ["p99.9", "p999", "faint"]].map(([label, field, colour]) => (
    { label, colour, read: (point) => (point[kind].count ? point[kind][field] : null) })),
});

// Each chart is drawn in the element of its name.
const charts = {
  rates: {
    whole: "mean",
    scale: { range: (_, least, most) => [0, (most || 1) * 1.08] },
    format: brief,
    lines: [["reads", "reads", "leader"], ["writes", "writes", "joining"], ["turned away", "turned_away", "alarm"]].map(([label, field, colour]) => (
      { label, colour, read: (point) => point.rates[field] })),
  },
  writes: { ...latency("writes"), target: writeTarget },
  reads: latency("reads"),
  syncs: latency("syncs"),
};

let view;

// paint returns what a colour of the style sheet is in the present theme.
const paint = (name) => () => getComputedStyle(document.querySelector(`#palette .${name}`)).color;

// drawKey shows the figures under the pointer, or else those of the whole range.
function drawKey(id, index) {
  const { lines, format, unit, whole } = charts[id];
  const point = view.points?.[index] ?? view.whole;
  show(`${id}-when`, point === view.whole ? whole : clock(point.at));
  show(`${id}-key`, lines.map(({ label, colour, read }) => {
    const value = read(point);
    return h("div", {}, h("small", {}, h("i", { class: colour }), label), h("b", {}, value === null ? "–" : [format(value), !!unit && h("small", {}, ` ${unit}`)]));
  }));
}

// drawMarks adds the target, and a mark at the time of each worrying event.
function drawMarks(plot, target) {
  const { ctx, bbox } = plot;
  ctx.save();
  if (target) {
    ctx.fillStyle = paint("faint")();
    const dash = 4 * uPlot.pxRatio;
    for (let x = 0; x < bbox.width; x += 2 * dash) ctx.fillRect(bbox.left + x, Math.round(plot.valToPos(target, "y", true)), dash, 1);
  }
  for (const { at, tone } of (view.events ?? []).filter((e) => e.tone === "warning" || e.tone === "alarm")) {
    ctx.fillStyle = paint(tone)();
    ctx.fillRect(plot.valToPos(Date.parse(at), "x", true) - uPlot.pxRatio, bbox.top + bbox.height + uPlot.pxRatio, 2 * uPlot.pxRatio, 5 * uPlot.pxRatio);
  }
  ctx.restore();
}

function zoom(plot) {
  const { left, width } = plot.select;
  if (width < 1) return;
  const [from, to] = [left, left + width].map((x) => Math.round(plot.posToVal(x, "x")));
  plot.setSelect({ left: 0, width: 0 }, false);
  location.hash = address({ from, to, last: null });
}

// A page that has just started does not squeeze its few points into a corner.
const timeRange = () => [Math.max(view.from, Math.min(view.began, view.to - shortestSpan)), view.to];

const decades = (_, axis, least, most) => [0.1, 1, 10, 100, 1000].filter((value) => value >= least && value <= most);

function create(id) {
  const { lines, scale, target } = charts[id];
  const element = document.getElementById(id);
  const axis = { stroke: paint("faint"), font: "10px system-ui, sans-serif", ticks: { show: false }, grid: { stroke: paint("line"), width: 1 } };
  const plot = new uPlot({
    width: element.clientWidth, height, ms: 1, padding: [6, 22, 0, 0],
    legend: { show: false },
    cursor: { y: false, sync: { key: "time" }, drag: { setScale: false, dist: 4 } },
    scales: { x: { range: timeRange }, y: scale },
    axes: [
      { ...axis, size: 20, gap: 8, space: 60, grid: { show: false }, values: (_, times, i, space, step) => times.map((t) => clock(t).slice(0, step < 60_000 ? 8 : 5)) },
      { ...axis, size: 36, space: 18, values: (_, values) => values.map(brief), ...(scale.distr && { splits: decades, filter: (_, all) => all }) },
    ],
    series: [{}, ...lines.map(({ colour }) => ({ stroke: paint(colour), width: 1.5, points: { show: false } }))],
    hooks: { setCursor: [(p) => drawKey(id, p.cursor.idx)], setSelect: [zoom], draw: [(p) => drawMarks(p, target)] },
  }, [[]], element);
  new ResizeObserver(() => plot.setSize({ width: element.clientWidth, height })).observe(element);
  return plot;
}

export function drawCharts(newest) {
  view = newest;
  const points = view.points ?? [];
  for (const [id, chart] of Object.entries(charts)) {
    chart.plot ??= create(id);
    chart.plot.setData([points.map((point) => Math.min(point.at, view.to)), ...chart.lines.map(({ read }) => points.map(read))]);
    drawKey(id, chart.plot.cursor.idx);
  }
}
