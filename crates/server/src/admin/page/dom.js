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
  const element = having(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes);
  element.append(...children);
  return element;
}

/** @template {Element} Kind @param {Kind} element @param {Record<string, string | number>} attributes */
export function having(element, attributes) {
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, String(value));
  return element;
}

/** Gives an element new contents. Only what differs is touched, which keeps the focus, the selection and the scrolling.
 * @param {string} id @param {Child[]} children */
export function show(id, ...children) {
  patchChildren(find(id), html("div", "", ...children));
}

/** @param {Element} shown @param {Element} wanted */
function patchChildren(shown, wanted) {
  const after = [...wanted.childNodes];
  const keys = new Set(after.map(keyOf));
  for (const old of [...shown.childNodes]) if (!keys.has(keyOf(old))) old.remove();
  for (const [at, next] of after.entries()) {
    const old = shown.childNodes[at];
    if (!old || keyOf(old) !== keyOf(next)) shown.insertBefore(next, old ?? null);
    else if (old.nodeName !== next.nodeName) old.replaceWith(next);
    else if (old instanceof Element && next instanceof Element) {
      for (const name of old.getAttributeNames()) if (!next.hasAttribute(name)) old.removeAttribute(name);
      for (const { name, value } of next.attributes)
        if (old.getAttribute(name) !== value) old.setAttribute(name, value);
      patchChildren(old, next);
    } else if (old.nodeValue !== next.nodeValue && !isBeingCopied(old)) old.nodeValue = next.nodeValue;
  }
  for (const extra of [...shown.childNodes].slice(after.length)) extra.remove();
}

/** An element with a key stays itself while others come and go before it. @param {Node} node */
const keyOf = (node) => (node instanceof Element ? node.getAttribute("data-key") : null);

/** An alarm's detail changes at each attempt, so it is held still while it is selected. @param {Node} text */
function isBeingCopied(text) {
  const selection = getSelection();
  return (
    text.parentElement?.closest(".detail") &&
    selection?.type === "Range" &&
    selection.containsNode(text, true)
  );
}

/** Each column is a heading, what a row shows there, and a class. On a phone each cell shows its own heading.
 * @template Row @param {Row[]} rows @param {[string, (row: Row) => Child, string?][]} columns */
export function table(rows, columns) {
  const head = html("tr", "", ...columns.map(([title, , kind = ""]) => html("th", kind, title)));
  const body = rows.map((row) =>
    html(
      "tr",
      "",
      ...columns.map(([title, cell, kind = ""]) =>
        having(html("td", kind, cell(row)), { "data-title": title }),
      ),
    ),
  );
  return html("div", "scroll", html("table", "", html("thead", "", head), html("tbody", "", ...body)));
}
