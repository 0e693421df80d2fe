// Builds elements. Strings become text nodes, so users' text is never parsed as markup.

/** Returns an element. `selector` is a tag with optional classes, such as "td.number". */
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

/** Replaces the content of the element `id` if it differs, which keeps the focus and the selection. */
export function replaceContent(id, ...children) {
  const element = document.getElementById(id);
  const isCurrent = (child, index) => child.isEqualNode(element.childNodes[index]);
  if (children.length !== element.childNodes.length || !children.every(isCurrent)) {
    element.replaceChildren(...children);
  }
}

export function setText(id, text) {
  document.getElementById(id).textContent = text;
}

export function formatCount(count, singular, plural = `${singular}s`) {
  return `${count.toLocaleString("en")} ${count === 1 ? singular : plural}`;
}

/** Formats an RFC 3339 time in UTC, to the second. */
export function formatTime(time) {
  return time ? time.slice(0, 19).replace("T", " ") : "–";
}
