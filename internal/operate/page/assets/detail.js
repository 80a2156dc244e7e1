// The column on the right: the chosen group or machine, what needs attention, and events.

import { chosen, toFleet, toGroup, toMachine } from "./address.js";
import { bytes, cell, clock, count, groupLabel, groupName, h, show, table } from "./dom.js";

const fewNamed = 4; // of the groups or machines of one event
const ticks = { passed: "✓", failed: "✗", unknown: "?" };

const section = (title, items, draw) => items?.length > 0 && [h("h3", {}, title), draw(items)];
const state = (p) => [cell(p.condition), p.condition, !!p.stalled && ", stalled"];
const groupLink = (group, text = groupLabel(group)) => h("a", { href: toGroup(group) }, text);
const machineLink = (name) => h("a", { href: toMachine(name) }, name);
const title = (name, about, badge = false) =>
  h("div", { class: "title" }, h("h2", {}, name, " ", h("small", {}, about)), badge, h("a", { class: "close", href: toFleet(), "aria-label": "Close" }, "×"));

function problem({ health, what, evidence = [], advice, command }, link = false) {
  return h("div", { class: `problem ${health}` },
    h("p", {}, link, what),
    evidence.map((line) => h("p", { class: "evidence" }, "Evidence: ", line)),
    !!advice && h("small", {}, advice), !!command && h("code", {}, command));
}

function groupDetail(group) {
  return [
    title(groupName(group.number), group.era > 0 && [`era ${group.era}`, group.witness === undefined && ` · ${count(group.sessions, "session")}`], h("span", { class: `badge ${group.health}` }, group.health)),
    table(["Slot", "State", "Gen.", "Machine", "Address"], group.slots.map((p) => [p.slot, state(p), p.generation || "–", machineLink(p.machine), p.addr])),
    (group.problems ?? []).map((p) => problem(p)),
    section("Claimants and refused copies", group.others, (others) =>
      table(["Slot", "State", "Address"], others.map((p) => [p.slot, state(p), p.addr]))),
    section("Roster history, newest first", group.history, (events) =>
      h("div", { class: "scrolls" }, table(["Era", "Index", "Step", "Slot", "Gen.", "Address"],
        events.toReversed().map((e) => [e.era, e.index, e.basis ? `${e.step} (${e.basis})` : e.step, e.slot, e.generation || "–", e.addr])))),
  ];
}

function machineDetail(name, voters = []) {
  return [
    title(name, [!!voters[0]?.zone && `${voters[0].zone} · `, count(voters.length, "voter")]),
    h("div", { class: "scrolls" }, table(["Group", "Slot", "State", "Memory", "Started", "Build"], voters.map((p) => [
      groupLink(p.group), p.slot, state(p), p.usage ? bytes(p.usage.memory) : "–",
      p.started ? new Date(p.started).toLocaleString("en-GB", { day: "numeric", month: "short", hour: "2-digit", minute: "2-digit" }) : "–", p.build ?? "–",
    ]))),
  ];
}

export function drawDetail({ group, voters }) {
  const machine = chosen("machine");
  show("detail", group ? groupDetail(group) : !!machine && machineDetail(machine, voters)).hidden = !group && !machine;
}

export function drawAttention({ checks, problems, troubled, group }) {
  const items = [
    ...(problems ?? []).filter((p) => p.group !== group?.number)
      .map((p) => problem(p, p.group >= 0 && [h("b", {}, groupLink(p.group, groupName(p.group))), ": "])),
    ...(troubled ?? []).flatMap((m) => m.troubles
      .map((t) => problem({ health: "degraded", what: ` has ${t.kind}: ${t.detail}` }, h("b", { class: "name" }, machineLink(m.name))))),
  ];
  show("attention", h("h2", {}, group ? "Needs attention elsewhere" : "Needs attention"),
    items.length ? items : h("p", {}, "Nothing is wrong. Choose a group or a machine to see its voters."),
    (checks ?? []).map(({ claim, result }) => h("div", {}, h("small", { title: result }, `${ticks[result]} ${claim}`))));
}

export function drawEvents({ events, group }) {
  const several = (noun, items, link) => items.length > 1 && [
    ` (${noun}`, items.slice(0, fewNamed).map((item, i) => [i > 0 && ", ", link(item)]),
    items.length > fewNamed && ` and ${items.length - fewNamed} more`, ")",
  ];
  const line = ({ at, tone, what, groups = [], machines = [] }) =>
    h("li", { class: tone }, h("time", { datetime: at }, clock(at)),
      h("span", {}, groups.length === 1 && [groupLink(groups[0], groupName(groups[0])), ": "], what,
        groups.length ? several("groups ", groups, groupLink) : several("", machines, machineLink)));
  show("events-of", group ? `of group ${group.number}` : !!chosen("machine") && `on ${chosen("machine")}`);
  show("events", events ? events.map(line) : h("li", {}, "None in this range."));
}
