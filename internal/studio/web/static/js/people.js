// For owners: the accounts and the workers of the studio.

import { cloneTemplate, createRowUpdater, setMessage, setText } from "../modules/dom.js";
import { callAgent, isOwner } from "./api.js";
import { handleChange, handleSubmit, openDialog, runAction, showToast } from "./feedback.js";
import { formatStyleName } from "./mix.js";
import { startPolling } from "./tasks.js";

const ACCOUNT_INTERVAL_MS = 10000;
const BUILT_IN_OWNER = "owner";

function showInvitation(view, { pageCertificateFingerprint: fingerprint }, name, { token, signInLink }) {
  view.linkLabel.textContent = `Link for ${name}`;
  view.link.value = signInLink;
  view.linkHint.textContent = `Send it privately: it works like a password, and it is shown only now. ${fingerprint
    ? `Their browser asks once about the studio’s certificate. Its SHA-256 fingerprint must be ${fingerprint}.`
    : "It opens on this computer only, until the agent stops or they sign out. For a lasting link, start the agent with " +
      `--lan-listen :7443. On the command line, their token is ${token}.`}`;
  view.invitation.hidden = false;
  view.invitation.dataset.account = name;
  view.link.focus();
  view.invitation.scrollIntoView({ block: "nearest" });
  view.link.select();
}

function createAccountRow(view, status, { name, defaultStyle = "" }) {
  const row = cloneTemplate("account");
  const styleNames = new Set(["", defaultStyle, ...(status.styles ?? []).map((style) => style.name ?? "")]);
  row.name.textContent = name;
  row.style.append(...[...styleNames].map((style) => new Option(formatStyleName(style), style)));
  row.style.hidden = styleNames.size < 2;
  row.style.ariaLabel = row.style.title = `The style that the mixes of ${name} start from`;
  handleChange(row.style, "value", (style) => callAgent("SetDefaultStyle", { name, defaultStyle: style }));
  row.remove.hidden = row.reset.hidden = name === BUILT_IN_OWNER || name === status.account.name;
  row.remove.ariaLabel = `Remove ${name}`;
  row.remove.addEventListener("click", () => {
    const text = "Their link stops working at once. Their photos, kept sketches and blends are deleted, and their mixes stay.";
    openDialog({ title: `Remove ${name}?`, text, confirmLabel: "Remove" }, () => callAgent("RemoveAccount", { name }));
  });
  row.reset.addEventListener("click", () => {
    const text = "Their present link stops working at once. They keep their mixes, photos and sketches.";
    openDialog({ title: `Make a new link for ${name}?`, text, confirmLabel: "Make a new link" },
      () => callAgent("ResetToken", { name }), (response) => showInvitation(view, status, name, response));
  });
  function update(account) {
    setText(row.role, isOwner(account) ? "Owner" : "Designer");
    if (document.activeElement !== row.style && !row.style.ariaBusy) row.style.value = account.defaultStyle ?? "";
  }
  return { element: row.element, update };
}

function createWorkerRow({ name }) {
  const row = cloneTemplate("worker");
  let isAllowed = false;
  row.name.textContent = name;
  const setPermission = (allowsSketches) => callAgent("SetWorkerPermission", { name, allowsSketches });
  row.permission.addEventListener("click", () => {
    const text = "It then receives the real photos and sketches of all styles, private ones too, to import them and learn from them.";
    if (isAllowed) runAction(row.permission, () => setPermission(false));
    else openDialog({ title: `Send real sketches to ${name}?`, text, confirmLabel: "Allow" }, () => setPermission(true));
  });
  function update({ slotCount = 0, allowsSketches = false }) {
    isAllowed = allowsSketches;
    setText(row.state, `${slotCount ? "Online" : "Offline"} · ${isAllowed ? "receives real sketches" : "receives no real sketches"}`);
    setText(row.permission, isAllowed ? "Deny real sketches" : "Allow real sketches");
  }
  return { element: row.element, update };
}

export function createPeopleView(session, signal) {
  const view = cloneTemplate("people");
  const updateRows =
    createRowUpdater(view.rows, (account) => account.name, (account) => createAccountRow(view, session.status, account));
  let accounts = [];
  const isInvitedListed = () => accounts.some((account) => account.name === view.invitation.dataset.account);
  async function loadAccounts() {
    const response = await callAgent("ListAccounts");
    // A list that lacks the account can also be older than the account.
    const wasListed = isInvitedListed();
    accounts = response.accounts;
    if (wasListed && !isInvitedListed()) view.invitation.hidden = true;
    updateRows(accounts);
    setMessage(view.message, "");
  }
  handleSubmit(view.form, view.add, view.error, async () => {
    const name = view.name.value.trim();
    const response =
      await callAgent("AddAccount", { name, role: view.isOwner.checked ? "ACCOUNT_ROLE_OWNER" : "ACCOUNT_ROLE_DESIGNER" });
    view.form.reset();
    showInvitation(view, session.status, name, response);
  });
  view.copy.addEventListener("click", () => runAction(view.copy, async () => {
    await navigator.clipboard.writeText(view.link.value);
    showToast("Link copied.");
  }));
  startPolling(signal, () => ACCOUNT_INTERVAL_MS, loadAccounts, (error) => setMessage(view.message, error.message));
  const updateWorkers = createRowUpdater(view.workerRows, (worker) => worker.name, createWorkerRow);
  async function loadWorkers() {
    const { workers = [] } = await callAgent("ListWorkers");
    view.workers.hidden = workers.length === 0;
    updateWorkers(workers);
  }
  startPolling(signal, () => ACCOUNT_INTERVAL_MS, loadWorkers, (error) => setMessage(view.message, error.message));
  return view.element;
}
