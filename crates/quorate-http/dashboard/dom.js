// Builds elements. Strings become text nodes, so users' text is never parsed as markup.

/** Returns an element. `selector` is a tag with optional classes, such as "td.number".
 * The property `key` identifies it among its siblings in `replaceContent`. */
export function createElement(selector, properties = {}, ...children) {
  const [tag, ...classNames] = selector.split(".");
  const { variables = {}, ...attributes } = properties;
  const element = Object.assign(document.createElement(tag), attributes);
  element.classList.add(...classNames.filter(Boolean));
  for (const [name, value] of Object.entries(variables)) {
    element.style.setProperty(`--${name}`, value);
  }
  element.append(...children.flat().filter((child) => child !== null && child !== false));
  return element;
}

/** Returns a table. A heading that starts with ">" belongs to a right-aligned column. */
export function createTable(headings, rows) {
  const cells = headings.map((heading) =>
    createElement(heading.startsWith(">") ? "th.number" : "th", { scope: "col" }, heading.replace(">", "")),
  );
  const head = createElement("thead", {}, createElement("tr", {}, cells));
  return createElement("table", {}, head, createElement("tbody", {}, rows));
}

/** Returns a label with the colour of `tone`: good, warning, bad, active or neutral. */
export function createBadge(tone, text) {
  return createElement(`span.badge.${tone}`, {}, text);
}

/** Returns a link to the job `id`, or to its `report` if it is a set. */
export function createJobLink(id, report) {
  return createElement("a", { href: report ? `#${id}/${report}` : `#${id}` }, id);
}

function updateNode(node, template) {
  if (node.isEqualNode(template)) return;
  if (node.nodeType === Node.TEXT_NODE) {
    node.data = template.data;
    return;
  }
  for (const name of node.getAttributeNames()) {
    if (!template.hasAttribute(name)) node.removeAttribute(name);
  }
  for (const { name, value } of template.attributes) {
    // The content security policy forbids setting the attribute `style`.
    if (name === "style") node.style.cssText = value;
    else node.setAttribute(name, value);
  }
  updateChildren(node, [...template.childNodes]);
}

function updateChildren(parent, templates) {
  const indexNodes = (nodes) => new Map(nodes.map((node, index) => [`${node.nodeName} ${node.key ?? index}`, node]));
  const [oldNodes, newNodes] = [[...parent.childNodes], templates].map(indexNodes);
  for (const [key, node] of oldNodes) {
    if (!newNodes.has(key)) node.remove();
  }
  let nextNode = parent.firstChild;
  for (const [key, template] of newNodes) {
    const node = oldNodes.get(key) ?? template;
    if (node !== template) updateNode(node, template);
    if (node === nextNode) nextNode = node.nextSibling;
    else parent.insertBefore(node, nextNode);
  }
}

/** Updates the element `id` in place, which keeps the focus and the selection. Event handlers are not copied. */
export function replaceContent(id, ...children) {
  updateChildren(document.getElementById(id), children);
}

export function setText(id, text) {
  replaceContent(id, ...(text ? [new Text(text)] : []));
}

export function formatCount(count, singular, plural = `${singular}s`) {
  return `${count.toLocaleString("en")} ${count === 1 ? singular : plural}`;
}

/** Formats a duration as in "1day 2h 5s". */
export function formatDuration(seconds) {
  const counts = { day: seconds / 86400, h: (seconds / 3600) % 24, m: (seconds / 60) % 60, s: seconds % 60 };
  const parts = Object.entries(counts).filter(([, count]) => count >= 1);
  return parts.map(([unit, count]) => `${Math.floor(count)}${unit}`).join(" ") || "0s";
}

/** Formats an RFC 3339 time in UTC, to the second. */
export function formatTime(time) {
  return time ? time.slice(0, 19).replace("T", " ") : "–";
}
