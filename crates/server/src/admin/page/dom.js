// Builds elements. A string always becomes a text node, so nothing that a user or a peer wrote is parsed.

/** @typedef {Node | string} Child */

/** @param {string} id */
export function find(id) {
  const element = document.getElementById(id);
  if (!element) throw new Error(`the page has no #${id}`);
  return element;
}

/** @param {string} tag @param {string} className @param {Child[]} children */
export function html(tag, className, ...children) {
  const element = document.createElement(tag);
  element.className = className;
  element.append(...children);
  return element;
}

/** @param {string} tag @param {Record<string, string | number>} attributes @param {Child[]} children */
export function svg(tag, attributes, ...children) {
  const element = document.createElementNS("http://www.w3.org/2000/svg", tag);
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, String(value));
  element.append(...children);
  return element;
}

/** Replaces an element's contents, and keeps the reader's place in its table.
 * @param {string} id @param {Child[]} children */
export function show(id, ...children) {
  const { scrollTop = 0, scrollLeft = 0 } = find(id).querySelector(".scroll") ?? {};
  find(id).replaceChildren(...children);
  find(id).querySelector(".scroll")?.scrollTo(scrollLeft, scrollTop);
}

/** Each column is a heading, what a row shows there, and a class.
 * @template Row @param {Row[]} rows @param {[string, (row: Row) => Child, string?][]} columns */
export function table(rows, columns) {
  const head = html("tr", "", ...columns.map(([title, , kind = ""]) => html("th", kind, title)));
  const body = rows.map((row) =>
    html("tr", "", ...columns.map(([, cell, kind = ""]) => html("td", kind, cell(row)))),
  );
  return html("div", "scroll", html("table", "", html("thead", "", head), html("tbody", "", ...body)));
}

/** @param {number} value */
export function count(value) {
  return value.toLocaleString("en", { maximumFractionDigits: value < 10 ? 1 : 0 });
}

/** Unix seconds as `2027-01-05 14:00:00`, in UTC. @param {number} time */
export function utc(time) {
  return new Date(time * 1000).toISOString().slice(0, 19).replace("T", " ");
}
