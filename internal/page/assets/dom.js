// Everything that a voter says reaches the page as text, never as markup.

const svgTags = new Set(["line", "polyline", "text"]);

// h makes an element.
export function h(tag, attributes, ...children) {
  const element = svgTags.has(tag) ? document.createElementNS("http://www.w3.org/2000/svg", tag) : document.createElement(tag);
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.append(...children.flat(Infinity).filter((child) => child !== false));
  return element;
}

// show gives an element these children. It leaves alone those that have not
// changed, so that focus, scrolling and a selected command survive a refresh.
export function show(id, ...children) {
  const parent = document.getElementById(id);
  const wanted = [...h("div", {}, children).childNodes];
  wanted.forEach((node, i) => {
    const old = parent.childNodes[i];
    if (!old) parent.append(node);
    else if (!old.isEqualNode(node)) old.replaceWith(node);
  });
  while (parent.childNodes.length > wanted.length) parent.lastChild.remove();
  return parent;
}

export const exact = new Intl.NumberFormat("en", { maximumFractionDigits: 0 }).format;
export const brief = new Intl.NumberFormat("en", { notation: "compact", maximumSignificantDigits: 3 }).format;
