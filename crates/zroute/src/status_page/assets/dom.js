// Element construction. Text enters the document only as text nodes, so it is never parsed as markup.

/** @typedef {{title: string, className?: string}} Column */

/**
 * @param {string} id
 * @returns {HTMLElement}
 */
export function getElement(id) {
  return /** @type {HTMLElement} */ (document.getElementById(id));
}

/**
 * @param {string} id
 * @returns {HTMLInputElement}
 */
export function getInput(id) {
  return /** @type {HTMLInputElement} */ (getElement(id));
}

/**
 * @param {string} tag
 * @param {string} className
 * @param {...(Node | string)} children
 * @returns {HTMLElement}
 */
export function createElement(tag, className, ...children) {
  const element = document.createElement(tag);
  element.className = className;
  element.append(...children);
  return element;
}

/**
 * @param {string} value Identifies the button across refreshes, and is passed to its click handler.
 * @param {string} className
 * @param {...(Node | string)} children
 * @returns {HTMLElement}
 */
export function createButton(value, className, ...children) {
  return Object.assign(createElement("button", className, ...children), { value });
}

/**
 * Changes only the nodes that differ, so that a text selection or a click in progress survives in the others.
 * @param {Node} parent
 * @param {Node[]} children
 */
function patchChildren(parent, children) {
  children.forEach((child, index) => {
    const current = parent.childNodes[index];
    if (!current) parent.appendChild(child);
    else if (current.cloneNode().isEqualNode(child.cloneNode())) patchChildren(current, [...child.childNodes]);
    else current.replaceWith(child);
  });
  [...parent.childNodes].slice(children.length).forEach((child) => child.remove());
}

/**
 * Makes `children` the content of `parent`. The keyboard focus stays on the button with the same value.
 * @param {Element} parent
 * @param {Element[]} children
 */
export function updateChildren(parent, children) {
  const listButtons = () => [...parent.querySelectorAll("button")];
  const focused = listButtons().find((button) => button === document.activeElement);
  patchChildren(parent, children);
  if (focused && !focused.isConnected) {
    const successor = listButtons().find((button) => button.value === focused.value) ?? listButtons()[0];
    successor?.focus({ preventScroll: true });
  }
}

/**
 * Fills a table. A table without rows has no header either.
 * @param {string} id
 * @param {Column[]} columns
 * @param {(Node | string)[][]} rows
 */
export function renderTable(id, columns, rows) {
  /** @type {(tag: string, content: Node | string, column: Column) => HTMLElement} */
  const createCell = (tag, content, column) => {
    const cell = createElement(tag, column.className ?? "", content);
    // A narrow table has no header, and labels its cells instead.
    cell.dataset.title = column.title;
    return cell;
  };
  /** @type {(tag: string, cells: (Node | string)[]) => HTMLElement} */
  const createRow = (tag, cells) =>
    createElement("tr", "", ...cells.map((cell, index) => createCell(tag, cell, columns[index])));
  const head = createElement("thead", "", createRow("th", columns.map((column) => column.title)));
  const body = createElement("tbody", "", ...rows.map((cells) => createRow("td", cells)));
  updateChildren(getElement(id), rows.length > 0 ? [head, body] : []);
}

/**
 * Calls `handler` with the value of each clicked button inside an element.
 * @param {string} id
 * @param {(value: string) => void} handler
 */
export function handleButtonClicks(id, handler) {
  getElement(id).addEventListener("click", (event) => {
    const button = /** @type {Element} */ (event.target).closest("button");
    if (button) handler(button.value);
  });
}

const numberFormat = new Intl.NumberFormat("en-US", { maximumFractionDigits: 0 });

/** @type {(value: number) => string} */
export const formatNumber = (value) => numberFormat.format(value);

/** @type {(seconds: number) => string} */
export function formatDuration(seconds) {
  if (seconds < 120) return `${Math.floor(seconds)} s`;
  if (seconds < 7200) return `${Math.floor(seconds / 60)} min`;
  return seconds < 172_800 ? `${Math.floor(seconds / 3600)} h` : `${Math.floor(seconds / 86_400)} days`;
}

/** @type {(timeMs: number) => string} */
export const formatTime = (timeMs) => `${new Date(timeMs).toISOString().slice(0, 19).replace("T", " ")} UTC`;
