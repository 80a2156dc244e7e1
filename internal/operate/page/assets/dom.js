// Everything that a voter says reaches the page as text, never as markup.

// h makes an element. A child that is false is left out.
export function h(tag, attributes, ...children) {
  const element = document.createElement(tag);
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.append(...children.flat(Infinity).filter((child) => child !== false));
  return element;
}

// show gives an element these children. It leaves alone whatever has not changed,
// so that focus, scrolling and a selected command survive a refresh.
export function show(id, ...children) {
  const parent = document.getElementById(id);
  adopt(parent, h("div", {}, children));
  return parent;
}

function adopt(parent, model) {
  const wanted = [...model.childNodes];
  wanted.forEach((node, i) => {
    const old = parent.childNodes[i];
    if (!old) parent.append(node);
    else if (!old.cloneNode().isEqualNode(node.cloneNode())) old.replaceWith(node);
    else if (!old.isEqualNode(node)) adopt(old, node);
  });
  while (parent.childNodes.length > wanted.length) parent.lastChild.remove();
}

export const table = (heads, rows) =>
  h("table", {}, h("tr", {}, heads.map((head) => h("th", {}, head))), rows.map((row) => h("tr", {}, row.map((value) => h("td", {}, value)))));

export const cell = (condition) => h("i", { class: `cell ${condition}` });

// Witnesses have the group numbers from this one on.
const firstWitness = 16384;
export const groupName = (n) => (n < firstWitness ? `Group ${n}` : `Witness ${n - firstWitness}`);
export const groupLabel = (n) => (n < firstWitness ? n : `w${n - firstWitness}`);

export const exact = new Intl.NumberFormat("en", { maximumFractionDigits: 0 }).format;
export const brief = new Intl.NumberFormat("en", { notation: "compact", maximumSignificantDigits: 3 }).format;
export const count = (n, noun) => `${exact(n)} ${noun}${n === 1 ? "" : "s"}`;
const lastBucket = 2500; // the voters' histograms cannot tell longer times apart
export const millis = (ms) => (ms < 100 ? ms.toFixed(1) : ms < lastBucket ? exact(ms) : `>${lastBucket}`);
export const clock = (time) => new Date(time).toLocaleTimeString("en-GB");

export function bytes(n) {
  const power = Math.min(4, Math.floor(Math.log2(Math.max(n, 1)) / 10));
  const scaled = n / 1024 ** power;
  return `${scaled.toFixed(scaled < 10 ? 1 : 0)} ${["B", "KiB", "MiB", "GiB", "TiB"][power]}`;
}
