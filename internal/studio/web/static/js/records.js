// For owners: who holds and uses the studio's styles, and the ledger of what has left.

import { cloneTemplate, createElement, createRowUpdater, setMessage } from "../modules/dom.js";
import { formatTime } from "../modules/format.js";
import { callAgent, streamAgent } from "./api.js";
import { formatBytes } from "./files.js";
import { formatStyleName } from "./mix.js";
import { startPolling } from "./tasks.js";
import { describeTerms } from "./terms.js";

const RECORDS_INTERVAL_MS = 30000;
const DAY_MS = 86400000;
const MAX_LEDGER_ROW_COUNT = 200;
const MAX_DECISION_ROW_COUNT = 200;
const DECISION_NOTES = {
  DECISION_STATE_UNCONFIRMED: " (the coordinator has not confirmed it yet)",
  DECISION_STATE_NOT_APPLIED: " (without effect: the coordinator does not have it)",
};

function describeHolding({ disclosure, terms, hasUseEnded }) {
  if (disclosure !== "DISCLOSURE_STYLE") return "Training updates only";
  if (hasUseEnded) return "Its use has ended with your withdrawal";
  return terms ? `Can draw in it: ${describeTerms({ terms })}` : "Can draw in it";
}

/** Returns a function that shows rows, each a list of texts, in a table's body. */
function createTableUpdater(body) {
  const updateRows = createRowUpdater(body, JSON.stringify, ([, cells]) =>
    ({ element: createElement("tr", "", ...cells.map((cell) => createElement("td", "", cell))), update: () => {} }));
  return (rows) => updateRows([...rows.entries()]); // The index distinguishes equal rows.
}

/** Returns the ledger's totals by mix or deposited style, the most recent first. The protocol's overhead has no purpose. */
async function sumLedger(sinceUnixMs) {
  const totals = new Map();
  for await (const { entries = [] } of streamAgent("ReadLedger", { sinceUnixMs })) {
    for (const { mix, deposit, unixMs, sizeBytes = 0 } of entries) {
      const purpose = mix ? `Mix #${mix}` : deposit && `Deposit of ${formatStyleName(deposit.style)}`;
      const total = totals.get(purpose) ?? { count: 0, sizeBytes: 0 };
      totals.set(purpose, { purpose, unixMs, count: total.count + 1, sizeBytes: total.sizeBytes + Number(sizeBytes) });
    }
  }
  return [...totals.values()].sort((left, right) => right.unixMs - left.unixMs);
}

export function createRecordsView(session, signal) {
  const view = cloneTemplate("records");
  const [updateHolders, updateCredits, updateLedger, updateDecisions] =
    [view.holders, view.credits, view.ledger, view.decisions].map(createTableUpdater);

  async function loadHolders() {
    const { holders = [], unrecordedHolders = [], reportedDeliveries = [] } = await callAgent("ListUses", { limit: 1 });
    updateHolders(holders.map((holder) =>
      [holder.studio, formatStyleName(holder.style), describeHolding(holder), holder.mixCount,
        formatTime(holder.latestUnixMs)]));
    const notices = [];
    if (unrecordedHolders.length) {
      notices.push(`One of your styles is also held by ${unrecordedHolders.join(", ")}. `
        + "Records of their mixes may be lost, so they may hold styles that are not listed here.");
    }
    if (reportedDeliveries.length) {
      const reports = new Set(reportedDeliveries.map(({ requester, style }) => `${requester} (${formatStyleName(style)})`));
      notices.push(`These studios state that they received a style in mixes whose records are lost: ${[...reports].join(", ")}. `
        + "Nobody can verify that.");
    }
    setMessage(view.holderMessage, notices.join(" ") || (holders.length ? "" : "No other studio has received anything of your styles."));
  }

  async function loadCredits() {
    const { credits = [] } = await callAgent("ListCredits", { startUnixMs: Math.max(0, Date.now() - view.creditPeriod.value * DAY_MS) });
    updateCredits(credits.map(({ style, partner, mixCount = 0, sketchSharePpm = 0, exportCount = 0 }) =>
      [formatStyleName(style), partner, mixCount, (sketchSharePpm / 1e6).toFixed(2), exportCount]));
    setMessage(view.creditMessage, credits.length
      ? "Each sketch counts with your style’s share in it, as that studio reports it. That includes the samples and " +
        "previews of its page, once per photo and blend, so this is not a number of designs. Sketches from exported files are not counted."
      : "No other studio has used your styles in this period.");
  }

  async function loadLedger() {
    const totals = await sumLedger(Date.now() - view.period.value * DAY_MS);
    updateLedger(totals.slice(0, MAX_LEDGER_ROW_COUNT).map(({ purpose, unixMs, count, sizeBytes }) =>
      [purpose ?? "Connection overhead", purpose ? count : "", formatBytes(sizeBytes), formatTime(unixMs)]));
    const omission = totals.length > MAX_LEDGER_ROW_COUNT ? ` The table shows the latest ${MAX_LEDGER_ROW_COUNT} rows.` : "";
    setMessage(view.ledgerMessage, `${formatBytes(totals.reduce((sum, total) => sum + total.sizeBytes, 0))} in all.${omission}`);
  }

  async function loadDecisions() {
    const { decisions = [], isIncomplete } = await callAgent("ListDecisions", { limit: MAX_DECISION_ROW_COUNT });
    updateDecisions(decisions.toReversed().map(({ unixMs, author, summary, state }) =>
      [unixMs ? formatTime(unixMs) : "Unknown", author ?? "The agent", summary + (DECISION_NOTES[state] ?? "")]));
    setMessage(view.decisionMessage, [
      isIncomplete && "This home lacks decisions that another copy of it has made.",
      decisions.length === MAX_DECISION_ROW_COUNT && "`sketchmix studio history` also lists the earlier ones.",
    ].filter(Boolean).join(" "));
  }

  startPolling(signal, () => RECORDS_INTERVAL_MS, loadDecisions, (error) => setMessage(view.decisionMessage, error.message));
  startPolling(signal, () => RECORDS_INTERVAL_MS, loadHolders, (error) => setMessage(view.holderMessage, error.message));
  view.creditPeriod.addEventListener("change",
    startPolling(signal, () => RECORDS_INTERVAL_MS, loadCredits, (error) => setMessage(view.creditMessage, error.message)));
  view.period.addEventListener("change",
    startPolling(signal, () => RECORDS_INTERVAL_MS, loadLedger, (error) => setMessage(view.ledgerMessage, error.message)));
  return view.element;
}
