import { address, chosen, toFleet, toMachine } from "./address.js";
import { bytes, count, exact, h, millis, show } from "./dom.js";

const used = (m) => (m.disk_size ? 1 - m.disk_free / m.disk_size : 0);
const has = (m, kind) => m.troubles?.some((t) => t.kind === kind);
const builds = (m) => Object.keys(m.builds).join(", ");
const byName = (a, b) => a.localeCompare(b, "en", { numeric: true });
const flag = (raised, ...text) => h("span", { class: raised ? "flagged" : "" }, text);
const latency = (p, field) => (p.count ? `${millis(p[field])} ms` : "–");
const tone = (m) => (m.serving === 0 ? "alarm" : m.troubles || m.serving < m.voters || m.stalled ? "warning" : "");

// Each column says how to draw a row, and how to compare two. Numbers sort the worst first.
const columns = {
  zone: { title: "Zone", draw: (m) => m.zone, text: (m) => m.zone },
  voters: {
    title: "Serving", number: (m) => m.voters - m.serving,
    draw: (m) => flag(m.serving < m.voters || m.stalled, `${exact(m.serving)} / ${exact(m.voters)}`, m.stalled > 0 && `, ${m.stalled} stalled`),
  },
  leaders: { title: "Leaders", draw: (m) => exact(m.leaders), number: (m) => m.leaders },
  sync50: { title: "Sync p50", draw: (m) => latency(m.syncs, "p50"), number: (m) => m.syncs.p50 },
  sync99: {
    title: "Sync p99", barred: true, number: (m) => m.syncs.p99,
    draw: (m, slowest) => flag(has(m, "slow syncs"), latency(m.syncs, "p99"), h("progress", { value: m.syncs.p99, max: slowest })),
  },
  write99: { title: "Write p99", draw: (m) => flag(has(m, "slow writes"), latency(m.writes, "p99")), number: (m) => m.writes.p99 },
  cores: { title: "Cores", draw: (m) => m.cores.toFixed(2), number: (m) => m.cores },
  memory: { title: "Memory", draw: (m) => (m.memory ? bytes(m.memory) : "–"), number: (m) => m.memory },
  disk: {
    title: "Disk free", number: used,
    draw: (m) => (m.disk_size ? flag(has(m, "little disk space"), `${bytes(m.disk_free)}, ${exact(100 - 100 * used(m))}%`) : "–"),
  },
  build: { title: "Build", draw: (m) => builds(m) || "–", text: builds },
};

// Until a column is chosen, machines in trouble come first, and the rest stay put.
function compare(a, b) {
  const { number, text } = columns[chosen("sort")] ?? { number: (m) => ["", "warning", "alarm"].indexOf(tone(m)) };
  return (number ? number(b) - number(a) : byName(text(a), text(b))) || byName(a.name, b.name);
}

export function drawMachines({ machines, zones }) {
  const shown = Object.entries(columns).filter(([key]) => key !== "zone" || zones.length > 0);
  const slowest = Math.max(5, ...machines.map((m) => m.syncs.p99));
  const kind = ({ number, barred }) => ({ class: `${number ? "number" : ""}${barred ? " barred" : ""}` });
  const cells = (m) => shown.map(([, column]) => h("td", kind(column), column.draw(m, slowest)));
  const head = (key, column) =>
    h("th", kind(column), h("a", { href: address({ sort: key }), "aria-current": chosen("sort") === key }, column.title));
  const link = (m) => h("a", { href: chosen("machine") === m.name ? toFleet() : toMachine(m.name) }, m.name);

  show("machine-count", count(machines.length, "machine"), zones.length > 0 && ` in ${count(zones.length, "zone")}`);
  show("machines", h("table", {},
    h("thead", {},
      h("tr", {}, head(null, { title: "Machine" }), shown.map(([key, column]) => head(key, column)))),
    h("tbody", {}, zones.map((z) =>
      h("tr", { class: "zone" }, h("td", {}, `All of ${z.name}`), cells({ ...z, zone: count(z.machines, "machine") })))),
    h("tbody", {}, machines.toSorted(compare).map((m) =>
      h("tr", { class: `machine ${tone(m)}`, "aria-current": chosen("machine") === m.name }, h("td", {}, link(m)), cells(m))))));
}
