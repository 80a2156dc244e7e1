import { address, choices, chosen, toFleet, toGroup } from "./address.js";
import { drawCharts } from "./charts.js";
import { drawAttention, drawDetail, drawEvents } from "./detail.js";
import { cell, clock, count, exact, groupLabel, groupName, h, show } from "./dom.js";
import { drawMachines } from "./machines.js";

const refreshEvery = 2000; // milliseconds
const fewGroups = 48; // up to this many are drawn large
const ranges = ["1m", "5m", "15m", "1h", "6h", "24h"];
const defaultRange = "5m";
const legend = ["leader", "follower", "joining", "no-quorum", "refused", "recovery-required", "down", "unformed"];

function drawHeader({ fleet, totals, now, resizing_to, hash_slots_to_move = 0, moves = [] }) {
  const builds = Object.entries(totals.builds ?? {});
  const figure = (value, label) => h("li", {}, h("b", {}, value), " ", label);
  document.title = `${totals.health === "healthy" ? "" : `(${totals.health}) `}Muster ${fleet}`;
  show("fleet", fleet);
  show("verdict", totals.verdict).className = totals.health;
  show("totals",
    figure(`${totals.groups_serving} / ${totals.groups}`, "groups"),
    figure(`${exact(totals.voters_serving)} / ${exact(totals.voters)}`, "voters"),
    figure(exact(totals.sessions), totals.groups_serving < totals.groups ? "sessions in serving groups" : "sessions"),
    resizing_to > 0 && h("li", {}, "resizing to ", h("b", {}, count(resizing_to, "group")), `, ${count(hash_slots_to_move, "hash slot")} to move`),
    moves.length > 0 && h("li", { title: moves.map((m) => `${m.what}: ${m.stage}`).join("\n") }, h("b", {}, count(moves.length, "move")), " under way"),
    !!totals.rollback && h("li", { title: totals.rollback.says }, "rollback ", h("b", {}, totals.rollback.closed ? "closed" : "open")),
    builds.map(([build, voters]) => h("li", {}, "build ", h("b", {}, build), builds.length > 1 && ` on ${count(voters, "voter")}`)));
  show("as-of", `as of ${clock(now)}`);
}

function drawRange({ from, to, began }) {
  const zoomed = chosen("from") !== null;
  const machine = chosen("machine");
  show("scope", machine ? [`Only ${machine} `, h("a", { href: toFleet() }, "(show the fleet)")] : "The whole fleet");
  show("hint", zoomed ? `${clock(from)} to ${clock(to)}` : [from < began && `Watching since ${clock(began)}. `, "Drag across a chart to zoom in."]);
  show("ranges", ranges.map((last) =>
    h("a", { href: address({ last, from: null, to: null }), "aria-current": !zoomed && last === (chosen("last") ?? defaultRange) }, last)));
}

function drawGroups({ tiles, voters, group, resizing_to, moves = [] }) {
  const onMachine = new Set(voters?.map((p) => p.group));
  const movesOf = (n) => moves.filter((m) => m.source === n || m.target === n);
  const arrow = (n) => movesOf(n).slice(0, 1).map((m) => (m.source === n ? "↑" : "↓"));
  const tile = ({ number: n, health, slots, refused }) =>
    h("a", {
      class: `tile ${health}${voters && !onMachine.has(n) ? " dimmed" : ""}`, href: group?.number === n ? toFleet() : toGroup(n),
      title: `${groupName(n)} is ${health}: ${slots.join(", ")}${movesOf(n).map((m) => `\nMoving ${m.what}: ${m.stage}`).join("")}`, "aria-current": group?.number === n,
    }, h("span", { class: refused ? "copied" : "" }, groupLabel(n), arrow(n)), slots.map(cell));
  show("legend", legend.map((condition) => h("li", {}, cell(condition), condition)), h("li", { class: "copied" }, "refused copy"),
    (resizing_to > 0 || moves.length > 0) && [h("li", {}, "↑ gives hash slots"), h("li", {}, "↓ gets them")]);
  show("groups", tiles.map(tile)).className = tiles.length <= fewGroups ? "few" : "";
}

const complain = (text) => (show("verdict", text).className = "unavailable");

async function refresh() {
  const asked = location.hash;
  try {
    const response = await fetch(`view.json?${choices()}`);
    if (response.status === 204) return; // the first look at the fleet is not over
    if (!response.ok) return complain(`This address is wrong: ${await response.text()}`);
    const view = await response.json();
    if (asked !== location.hash) return;
    for (const draw of [drawHeader, drawRange, drawMachines, drawGroups, drawDetail, drawAttention, drawEvents, drawCharts]) draw(view);
  } catch (error) {
    console.error(error);
    complain("Out of date: muster page does not answer");
  }
}

addEventListener("hashchange", refresh);
setInterval(refresh, refreshEvery);
await refresh();
