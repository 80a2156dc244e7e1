import { brief, h, show } from "./dom.js";

const shortestSpan = 60_000; // milliseconds
const margin = { left: 30, top: 6, bottom: 14 };

// roundUp returns the least of 1, 2, 5, 10, 20... that is at least x.
function roundUp(x) {
  const power = 10 ** Math.floor(Math.log10(x));
  return [1, 2, 5, 10].find((step) => step * power >= x) * power;
}

// chart draws the named fields of the samples over time. Samples that lack a field are left out.
export function chart(id, samples, fields) {
  const { width, height } = document.getElementById(id).getBoundingClientRect();
  const end = Date.parse(samples.at(-1).at);
  const span = Math.max(shortestSpan, end - Date.parse(samples[0].at));
  const top = roundUp(Math.max(1, ...samples.flatMap((s) => fields.map((field) => s[field] ?? 0))));
  const x = (sample) => width - ((end - Date.parse(sample.at)) / span) * (width - margin.left);
  const y = (value) => margin.top + (1 - value / top) * (height - margin.top - margin.bottom);
  const points = (field) => samples.filter((s) => field in s).map((s) => `${x(s)},${y(s[field])}`).join(" ");

  show(id,
    [0, top / 2, top].map((value) => [
      h("line", { x1: margin.left, x2: width, y1: y(value), y2: y(value) }),
      h("text", { x: margin.left - 5, y: y(value) + 3, "text-anchor": "end" }, brief(value)),
    ]),
    h("text", { x: margin.left, y: height }, `${Math.round(span / 60_000)} min ago`),
    h("text", { x: width, y: height, "text-anchor": "end" }, "now"),
    fields.map((field) => h("polyline", { class: field, points: points(field) })));
}
