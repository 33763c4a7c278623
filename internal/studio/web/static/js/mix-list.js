// A searchable list of mixes. The agent filters and pages it, so the page holds PAGE_SIZE mixes however many exist.

import { cloneTemplate, createElement, createRowUpdater, setMessage, setText } from "../modules/dom.js";
import { callAgent } from "./api.js";
import { renderBlendBar } from "./blend.js";
import { formatShares, parseMix, renderState } from "./mix.js";
import { startPolling } from "./tasks.js";

const PAGE_SIZE = 25;
const LIVE_INTERVAL_MS = 1000;
const IDLE_INTERVAL_MS = 4000;

/**
 * scopes are { label, scope, emptyText }, and the first is selected. createRow is as for createRowUpdater. With
 * holdsRowsUnderPointer, no row is added or removed while the pointer is over the list, so none moves under a click.
 */
export function createMixList(signal, { scopes, includesForeign, holdsRowsUnderPointer, createRow }) {
  const list = cloneTemplate("mix-list");
  const updateRows = createRowUpdater(list.rows, (mix) => mix.number, createRow);
  let selectedScope = scopes[0];
  // The beforeMix of each page after the first, up to the current one.
  let cursors = [];
  let mixes = [];
  let isHeld = false;
  const buildRequest = () => ({
    filter: list.filter.value.trim(), scope: selectedScope.scope, includesForeign, beforeMix: cursors.at(-1),
    limit: PAGE_SIZE + 1,
  });

  function showMixes(latest) {
    const findLatest = (mix) => latest.find((other) => other.number === mix.number);
    for (const row of list.rows.children) row.style.minHeight = isHeld ? `${row.offsetHeight}px` : "";
    list.heldNote.hidden = !isHeld || latest.every((mix) => mixes.some((shown) => shown.number === mix.number));
    mixes = isHeld ? mixes.map((mix) => findLatest(mix) ?? mix) : latest;
    updateRows(mixes);
    mixes.forEach((mix, index) => (list.rows.children[index].inert = !findLatest(mix)));
  }

  async function loadPage() {
    const request = buildRequest();
    const { mixes: found = [] } = await callAgent("ListMixes", request);
    if (JSON.stringify(request) !== JSON.stringify(buildRequest())) return;
    if (found.length === 0 && cursors.length > 0) return showPage(cursors.slice(0, -1));
    showMixes(found.slice(0, PAGE_SIZE).map(parseMix));
    setMessage(list.message, mixes.length ? "" : request.filter ? `No mix matches “${request.filter}”.`
      : selectedScope.emptyText);
    list.newer.disabled = cursors.length === 0;
    list.older.disabled = found.length <= PAGE_SIZE;
    list.pager.hidden = list.newer.disabled && list.older.disabled;
  }

  function showPage(pageCursors) {
    cursors = pageCursors;
    isHeld = false;
    scopes.forEach((scope, index) => (list.scopes.children[index].ariaPressed = String(scope === selectedScope)));
    list.rows.scrollTop = 0;
    refreshPage();
  }

  const getIntervalMs = () => (mixes.some((mix) => mix.state === "running") ? LIVE_INTERVAL_MS : IDLE_INTERVAL_MS);
  const refreshPage = startPolling(signal, getIntervalMs, loadPage,
    () => mixes.length || setMessage(list.message, "The list cannot be loaded at the moment."));
  for (const scope of scopes) {
    const button = createElement("button", "", scope.label);
    button.ariaPressed = String(scope === selectedScope);
    button.addEventListener("click", () => {
      selectedScope = scope;
      showPage([]);
    });
    list.scopes.append(button);
  }
  for (const type of ["pointermove", "pointerdown"]) {
    list.rows.addEventListener(type, () => (isHeld = Boolean(holdsRowsUnderPointer)));
  }
  list.rows.addEventListener("pointerleave", () => {
    if (isHeld) refreshPage();
    isHeld = false;
  });
  list.filter.addEventListener("input", () => showPage([]));
  list.newer.addEventListener("click", () => showPage(cursors.slice(0, -1)));
  list.older.addEventListener("click",
    () => cursors.at(-1) === mixes.at(-1).number || showPage([...cursors, mixes.at(-1).number]));
  return { element: list.element, renderRows: () => updateRows(mixes) };
}

/** The list of the studio's own mixes. selectMix(number) marks the one that is open. */
export function createMixSidebar(signal) {
  let selectedNumber;
  function createRow({ number }) {
    const row = cloneTemplate("mix-row");
    row.link.href = `#/mixes/${number}`;
    function update(mix) {
      setText(row.name, mix.title);
      setText(row.detail, formatShares(mix));
      setText(row.model, mix.model);
      renderState(row.state, mix);
      renderBlendBar(row.bar, mix.activeStyles);
      row.link.ariaCurrent = number === selectedNumber ? "page" : null;
    }
    return { element: row.element, update };
  }
  const list = createMixList(signal, {
    createRow,
    scopes: [
      { label: "All", emptyText: "No mixes yet. Start the first one." },
      { label: "Mine", scope: "MIX_SCOPE_CALLER", emptyText: "You have not started a mix yet." },
      { label: "In progress", scope: "MIX_SCOPE_LIVE", emptyText: "No mix is in progress." },
    ],
  });
  function selectMix(number) {
    selectedNumber = number;
    list.renderRows();
  }
  return { element: list.element, selectMix };
}
