// Updates of the page. Server strings reach it only as text nodes. Elements are updated in place,
// because a click is lost when its element is replaced between the press and the release.
const SEVERITIES = {
  down: "fault", silent: "fault", drain_blocked: "fault", lost: "fault", unreachable: "fault",
  joining: "warning", draining: "warning", drained: "warning", throttled: "warning", suspended: "warning",
};

export const getSeverity = (state) => SEVERITIES[state] ?? "";
export const getElement = (id) => document.getElementById(id);
const formatCompact = new Intl.NumberFormat("en", { notation: "compact", maximumFractionDigits: 1 }).format;
export const formatCount = (count) => count === null ? "unknown" : formatCompact(count);
export const formatTime = new Intl.DateTimeFormat("en-GB", { month: "short", day: "numeric", hour: "2-digit", minute: "2-digit", second: "2-digit" }).format;

export function createElement(tag, properties, ...children) {
  const element = Object.assign(document.createElement(tag), properties);
  element.append(...children);
  return element;
}

// Control and direction characters are escaped, so that a name cannot reorder the text around it.
export function setText(element, value) {
  const escapeCharacter = (character) => `\\u${character.codePointAt(0).toString(16).padStart(4, "0")}`;
  const text = String(value).replace(/[\p{Cc}\p{Bidi_Control}]/gu, escapeCharacter);
  if (element.textContent === text) return;
  if (element.firstChild) element.firstChild.data = text;
  else element.append(text);
}

// Gives `parent` one child for each item, and calls `updateChild(child, item)`.
export function updateChildren(parent, tag, items, updateChild) {
  while (parent.children.length > items.length) parent.lastElementChild.remove();
  items.forEach((item, index) => updateChild(parent.children[index] ?? parent.appendChild(createElement(tag)), item));
}

export function fillTable(id, rows) {
  updateChildren(getElement(id), "tr", rows.length ? rows : [["None"]], (element, row) => updateChildren(element, "td", row, setText));
}
