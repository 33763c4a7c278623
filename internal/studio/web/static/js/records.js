// For owners: who holds the studio's styles, and the ledger of what has left.

import { cloneTemplate, createElement, createRowUpdater, setMessage } from "../modules/dom.js";
import { formatTime } from "../modules/format.js";
import { callAgent, streamAgent } from "./api.js";
import { formatBytes } from "./files.js";
import { formatStyleName } from "./mix.js";
import { startPolling } from "./tasks.js";

const RECORDS_INTERVAL_MS = 30000;
const DAY_MS = 86400000;
const MAX_LEDGER_ROW_COUNT = 200;
const HOLDING_TEXTS = { DISCLOSURE_DELTAS: "Training updates only", DISCLOSURE_STYLE: "Can draw in it" };

/** Returns a function that shows rows, each a list of texts, in a table's body. */
const createTableUpdater = (body) => createRowUpdater(body, JSON.stringify, (cells) =>
  ({ element: createElement("tr", "", ...cells.map((cell) => createElement("td", "", cell))), update: () => {} }));

/** Returns the ledger's totals by mix, the most recent first. The protocol's overhead has no mix. */
async function sumLedger(sinceUnixMs) {
  const totals = new Map();
  for await (const { entries = [] } of streamAgent("ReadLedger", { sinceUnixMs })) {
    for (const { mix, unixMs, sizeBytes = 0 } of entries) {
      const total = totals.get(mix) ?? { count: 0, sizeBytes: 0 };
      totals.set(mix, { mix, unixMs, count: total.count + 1, sizeBytes: total.sizeBytes + Number(sizeBytes) });
    }
  }
  return [...totals.values()].sort((left, right) => right.unixMs - left.unixMs);
}

export function createRecordsView(session, signal) {
  const view = cloneTemplate("records");
  const [updateHolders, updateLedger] = [view.holders, view.ledger].map(createTableUpdater);

  async function loadHolders() {
    const { holders = [], unrecordedHolders = [] } = await callAgent("ListUses", { limit: 1 });
    updateHolders(holders.map((holder) =>
      [holder.studio, formatStyleName(holder.style), HOLDING_TEXTS[holder.disclosure], holder.mixCount,
        formatTime(holder.latestUnixMs)]));
    if (unrecordedHolders.length) {
      setMessage(view.holderMessage, `One of your styles is also held by ${unrecordedHolders.join(", ")}. `
        + "Records of their mixes may be lost, so they may hold styles that are not listed here.");
    } else {
      setMessage(view.holderMessage, holders.length ? "" : "No other studio has received anything of your styles.");
    }
  }

  async function loadLedger() {
    const totals = await sumLedger(Date.now() - view.period.value * DAY_MS);
    updateLedger(totals.slice(0, MAX_LEDGER_ROW_COUNT).map(({ mix, unixMs, count, sizeBytes }) =>
      [mix ? `Mix #${mix}` : "Connection overhead", mix ? count : "", formatBytes(sizeBytes), formatTime(unixMs)]));
    const omission = totals.length > MAX_LEDGER_ROW_COUNT ? ` The table shows the latest ${MAX_LEDGER_ROW_COUNT} rows.` : "";
    setMessage(view.ledgerMessage, `${formatBytes(totals.reduce((sum, total) => sum + total.sizeBytes, 0))} in all.${omission}`);
  }

  startPolling(signal, () => RECORDS_INTERVAL_MS, loadHolders, (error) => setMessage(view.holderMessage, error.message));
  view.period.addEventListener("change",
    startPolling(signal, () => RECORDS_INTERVAL_MS, loadLedger, (error) => setMessage(view.ledgerMessage, error.message)));
  return view.element;
}
