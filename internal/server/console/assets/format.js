/**
 * Returns an element. String children become text, never markup.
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
 * Gives parent the content of children, and keeps the nodes that it has where it can. So a selection and the focus survive.
 * @param {Element} parent
 * @param {Node[]} children
 * @returns {void}
 */
export function updateChildren(parent, children) {
  for (const surplus of [...parent.childNodes].slice(children.length)) surplus.remove();
  for (const [index, child] of children.entries()) {
    const current = parent.childNodes[index];
    if (!current) {
      parent.append(child);
    } else if (current instanceof HTMLElement && child instanceof HTMLElement && current.tagName === child.tagName && !child.hasAttribute("style")) {
      for (const { name } of [...current.attributes]) if (!child.hasAttribute(name)) current.removeAttribute(name);
      for (const { name, value } of child.attributes) if (current.getAttribute(name) !== value) current.setAttribute(name, value);
      updateChildren(current, [...child.childNodes]);
    } else if (!current.isEqualNode(child)) {
      current.replaceWith(child);
    }
  }
}

/**
 * Updates the element with id, unless the user has selected some of its text, which a changed text would lose.
 * @param {string} id
 * @param {Node[]} children
 * @returns {void}
 */
export function renderElement(id, children) {
  const [element, selection] = [getElement(id), getSelection()];
  const isSelected = selection !== null && !selection.isCollapsed && element.contains(selection.getRangeAt(0).commonAncestorContainer);
  element.classList.toggle("paused", isSelected);
  if (!isSelected) updateChildren(element, children);
}

/** @type {(id: string) => HTMLElement} */
export const getElement = (id) => /** @type {HTMLElement} */ (document.getElementById(id));

const countFormat = new Intl.NumberFormat("en", { notation: "compact", maximumSignificantDigits: 3 });

/** @type {(count: number) => string} */
export const formatCount = (count) => countFormat.format(count);

/**
 * @param {number} seconds
 * @returns {string}
 */
export function formatDuration(seconds) {
  /** @type {[number, string][]} */
  const units = [[86400, "d"], [3600, "h"], [60, "min"], [1, "s"]];
  const [size, unit] = units.find(([size]) => seconds >= size * (size > 1 ? 2 : 1)) ?? [0.001, "ms"];
  const amount = seconds / size;
  return `${Number(amount.toFixed(amount < 1 ? 2 : amount < 10 ? 1 : 0))} ${unit}`;
}
