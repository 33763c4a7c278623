// DOM construction. Strings enter a page as text nodes, never as markup.

/** Bidirectional embeddings, overrides and isolates in a user's text would reorder the sentence around it. */
const removeBidiControls = (value) => (typeof value === "string" ? value.replace(/[\u202a-\u202e\u2066-\u2069]/g, "") : value);

export function createElement(tag, className, ...children) {
  const element = document.createElement(tag);
  element.className = className;
  element.append(...children.map(removeBidiControls));
  return element;
}

/** Clones the <template> with this ID. Returns its root as `element`, and each data-part descendant under its name. */
export function cloneTemplate(id) {
  const element = document.importNode(document.getElementById(id).content.firstElementChild, true);
  return { element,
    ...Object.fromEntries([...element.querySelectorAll("[data-part]")].map((part) => [part.dataset.part, part])) };
}

/** Leaves equal text untouched, so that a selection survives and a live region is not announced again. */
export function setText(element, text) {
  const shownText = removeBidiControls(text);
  if (element.textContent !== shownText) element.textContent = shownText;
}

/** Sets the text of an element that is hidden while it has none. */
export function setMessage(element, text) {
  setText(element, text);
  element.hidden = !text;
}

/**
 * Returns a function that makes the children of container match a list of items. createRow(item) returns
 * { element, update(item) }. A row is kept while its key is listed, so a refresh loses neither the focus nor a click.
 */
export function createRowUpdater(container, getKey, createRow) {
  let rows = new Map();
  return (items) => {
    const previousRows = rows;
    rows = new Map(items.map((item) => [getKey(item), previousRows.get(getKey(item)) ?? createRow(item)]));
    for (const [key, row] of previousRows) if (!rows.has(key)) row.element.remove();
    items.forEach((item, index) => {
      const row = rows.get(getKey(item));
      row.update(item);
      if (container.children[index] !== row.element) container.insertBefore(row.element, container.children[index] ?? null);
    });
  };
}
