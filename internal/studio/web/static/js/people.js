// For owners: the accounts of the studio.

import { cloneTemplate, createRowUpdater, setMessage, setText } from "../modules/dom.js";
import { callAgent, isOwner } from "./api.js";
import { handleSubmit, openDialog, runAction, showToast } from "./feedback.js";
import { startPolling } from "./tasks.js";

const ACCOUNT_INTERVAL_MS = 10000;
const BUILT_IN_OWNER = "owner";

function createAccountRow(ownName, { name }) {
  const row = cloneTemplate("account");
  row.name.textContent = name;
  row.remove.hidden = name === BUILT_IN_OWNER || name === ownName;
  row.remove.ariaLabel = `Remove ${name}`;
  row.remove.addEventListener("click", () => {
    const text = "Their link stops working at once, and their mixes stay. To replace a lost link, remove the person and add them again.";
    openDialog({ title: `Remove ${name}?`, text, confirmLabel: "Remove" }, () => callAgent("RemoveAccount", { name }));
  });
  return { element: row.element, update: (account) => setText(row.role, isOwner(account) ? "Owner" : "Designer") };
}

async function addAccount(view, status) {
  const name = view.name.value.trim();
  const { token } = await callAgent("AddAccount", { name, role: view.isOwner.checked ? "ACCOUNT_ROLE_OWNER" : "ACCOUNT_ROLE_DESIGNER" });
  const { pageUrls, pageCertificateFingerprint: fingerprint } = status;
  view.form.reset();
  view.linkLabel.textContent = `Link for ${name}`;
  view.link.value = `${location.protocol === "https:" ? location.origin : pageUrls[0]}/#token=${token}`;
  view.linkHint.textContent = `Send it privately: it works like a password, and it is shown only now. ${fingerprint
    ? `Their browser asks once about the studio’s certificate. Its SHA-256 fingerprint must be ${fingerprint}.`
    : "It opens on this computer only, and its port changes when the agent restarts without --listen. For a lasting link, start the agent with --lan-listen :7443."}`;
  view.invitation.hidden = false;
  view.link.focus();
  view.link.select();
}

export function createPeopleView(session, signal) {
  const view = cloneTemplate("people");
  const updateRows = createRowUpdater(view.rows, (account) => account.name, (account) => createAccountRow(session.status.account.name, account));
  async function loadAccounts() {
    updateRows((await callAgent("ListAccounts")).accounts);
    setMessage(view.message, "");
  }
  handleSubmit(view.form, view.add, view.error, () => addAccount(view, session.status));
  view.copy.addEventListener("click", () => runAction(view.copy, async () => {
    await navigator.clipboard.writeText(view.link.value);
    showToast("Link copied.");
  }));
  startPolling(signal, () => ACCOUNT_INTERVAL_MS, loadAccounts, (error) => setMessage(view.message, error.message));
  return view.element;
}
