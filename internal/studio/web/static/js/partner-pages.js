// The search and the pages of the list of other studios.

import { createElement } from "../modules/dom.js";
import { callAgent } from "./api.js";
import { startPolling } from "./tasks.js";

const PAGE_SIZE = 50;

/**
 * Polls the page of partners that searchInput and two buttons in pager select, until signal aborts. showPartners receives each
 * result, and whether there are other pages.
 */
export function startPartnerPages({ signal, intervalMs, searchInput, pager, showPartners, reportError }) {
  // The cursor of each page up to the selected one, and that of the next.
  let cursors = [""];
  let nextCursor;
  const [previousButton, nextButton] = ["Previous", "Next"].map((text) => Object.assign(createElement("button", "", text), { type: "button" }));
  pager.append(previousButton, nextButton);

  const loadPage = startPolling(signal, () => intervalMs, async () => {
    const requested = cursors;
    const page = { search: searchInput.value, after: cursors.at(-1), size: PAGE_SIZE };
    const { partners = [], nextAfter } = await callAgent("ListPartners", { page });
    if (requested !== cursors) return; // Another request follows.
    nextCursor = nextAfter;
    [previousButton.disabled, nextButton.disabled] = [cursors.length === 1, !nextCursor];
    pager.hidden = previousButton.disabled && nextButton.disabled;
    await showPartners(partners, !pager.hidden);
  }, reportError);

  function selectPage(selected) {
    [cursors, nextCursor] = [selected, undefined];
    loadPage();
  }
  searchInput.addEventListener("input", () => selectPage([""]));
  previousButton.addEventListener("click", () => cursors.length > 1 && selectPage(cursors.slice(0, -1)));
  nextButton.addEventListener("click", () => nextCursor && selectPage([...cursors, nextCursor]));
}
