// Builds DOM elements and formats numbers. Text is never parsed as markup, so it needs no escaping.

/** `element("p.faint", {title}, "text", child)`. Empty children are left out. */
export function element(selector, ...contents) {
  const [tag, ...classes] = selector.split(".");
  const created = document.createElement(tag);
  created.classList.add(...classes);
  for (const content of contents.flat().filter(Boolean)) {
    if (content.constructor === Object) Object.assign(created, content);
    else created.append(content);
  }
  return created;
}

/** Redraws only what has changed, so that a selection or a tooltip outlives the next update. */
export function show(parent, children) {
  children = children.filter(Boolean);
  children.forEach((child, index) => {
    const old = parent.children[index];
    if (!old) parent.append(child);
    else if (!old.isEqualNode(child)) old.replaceWith(child);
  });
  while (parent.children.length > children.length) parent.lastChild.remove();
}

export const number = (value, digits = 3) =>
  value.toLocaleString("en", { maximumSignificantDigits: digits });

export const count = (n, thing) => `${n.toLocaleString("en")} ${thing}${n === 1 ? "" : "s"}`;

function scaled(value, step, units) {
  const power = Math.min(units.length - 1, Math.floor(Math.log(value) / Math.log(step)));
  return power > 0 ? `${number(value / step ** power)} ${units[power]}` : `${Math.round(value)} B`;
}

export const bytes = (value) => scaled(value, 1000, ["B", "kB", "MB", "GB", "TB", "PB"]);

/** Budgets are given in binary units, and shown in them. */
export const budget = (value) => scaled(value, 1024, ["B", "KiB", "MiB", "GiB", "TiB", "PiB"]);

export function duration(seconds) {
  if (seconds < 100) return `${seconds.toFixed(seconds < 10 ? 1 : 0)} s`;
  return seconds < 6000 ? `${Math.round(seconds / 60)} min` : `${number(seconds / 3600, 2)} h`;
}
