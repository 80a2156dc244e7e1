import { chart } from "./chart.js";
import { brief, exact, h, show } from "./dom.js";

const refreshEvery = 2000; // milliseconds
const fewGroups = 48; // up to this many are drawn large
const legend = ["leader", "follower", "joining", "no-quorum", "refused", "recovery-required", "down", "unformed"];

const cell = (condition) => h("i", { class: `cell ${condition}` });
const selected = () => location.hash.match(/^#g(\d+)$/)?.[1];
const table = (heads, rows) =>
  h("table", {}, h("tr", {}, heads.map((head) => h("th", {}, head))), rows.map((row) => h("tr", {}, row.map((value) => h("td", {}, value)))));
const section = (title, items, draw) => items?.length > 0 && [h("h3", {}, title), draw(items)];

function drawFigures({ fleet, totals, samples }) {
  show("fleet", fleet);
  show("verdict", totals.verdict).className = totals.health;
  show("serving", `${totals.groups_serving} / ${totals.groups}`);
  show("voters", `${exact(totals.voters_serving)} of ${exact(totals.voters)} voters`);
  show("sessions", exact(totals.sessions));
  show("each", totals.groups_serving < totals.groups ? "in serving groups" : "in all groups");
  if (!samples?.length) return;
  const now = samples.at(-1);
  show("load", exact(now.reads + now.writes));
  show("p99", "p99_ms" in now ? `${brief(now.p99_ms)} ms` : "no writes");
  chart("load-chart", samples, ["reads", "writes"]);
  chart("p99-chart", samples, ["p99_ms"]);
}

function drawGroups(tiles) {
  const tile = ({ health, slots, refused }, n) =>
    h("a", { class: `tile ${health}`, href: `#g${n}`, title: `Group ${n} is ${health}: ${slots.join(", ")}`, "aria-current": selected() === `${n}` },
      h("span", { class: refused ? "copied" : "" }, n), slots.map(cell));
  show("groups", tiles.map(tile)).className = tiles.length <= fewGroups ? "few" : "";
}

function drawProblem({ health, what, evidence = [], advice, command }, link = false) {
  return h("div", { class: `problem ${health}` },
    h("p", {}, link, what),
    evidence.map((line) => h("p", { class: "evidence" }, "Evidence: ", line)),
    !!advice && h("small", {}, advice), !!command && h("code", {}, command));
}

function drawAttention(all) {
  const problems = (all ?? []).filter((p) => `${p.group}` !== selected());
  const link = ({ group }) => group >= 0 && [h("a", { href: `#g${group}` }, h("b", {}, `Group ${group}`)), ": "];
  show("attention", h("h2", {}, selected() ? "Elsewhere" : "Needs attention"),
    problems.length ? problems.map((p) => drawProblem(p, link(p))) : h("p", {}, "Nothing is wrong. Choose any group to see its voters and its history."));
}

function drawDetail(group) {
  document.getElementById("detail").hidden = !group;
  if (!group) return;
  const state = (p) => [cell(p.condition), p.condition];
  show("detail",
    h("div", { class: "title" }, h("h2", {}, `Group ${group.number} `, group.era > 0 && h("small", {}, `era ${group.era} · ${exact(group.sessions)} sessions`)),
      h("span", { class: `badge ${group.health}` }, group.health)),
    table(["Slot", "State", "Generation", "Address"], group.slots.map((p) => [p.slot, state(p), p.generation || "–", p.addr])),
    (group.problems ?? []).map((p) => drawProblem(p)),
    section("Claimants and refused copies", group.others, (others) =>
      table(["Slot", "State", "Address"], others.map((p) => [p.slot, state(p), p.addr]))),
    section("Roster history, newest first", group.history, (events) =>
      h("div", { class: "history" }, table(["Era", "Index", "Step", "Slot", "Gen.", "Address"],
        events.toReversed().map((e) => [e.era, e.index, e.basis ? `${e.step} (${e.basis})` : e.step, e.slot, e.generation || "–", e.addr])))));
}

async function refresh() {
  const asked = selected();
  try {
    const response = await fetch(`view.json?group=${asked ?? ""}`);
    if (response.status === 204) return; // the first look at the fleet is not over
    const view = await response.json();
    if (asked !== selected()) return;
    drawFigures(view);
    drawGroups(view.tiles);
    drawAttention(view.problems);
    drawDetail(view.group);
  } catch (error) {
    console.error(error);
    show("verdict", "Out of date: muster page does not answer").className = "unavailable";
  }
}

show("legend", legend.map((condition) => h("li", {}, cell(condition), condition)), h("li", { class: "copied" }, "refused copy"));
addEventListener("hashchange", refresh);
setInterval(refresh, refreshEvery);
await refresh();
