// The frame of a signed-in page: the header, the agent's condition, and routing by the URL's fragment.

import { cloneTemplate, setMessage } from "../modules/dom.js";
import { callAgent, isOwner } from "./api.js";
import { createMixSidebar } from "./mix-list.js";
import { createMixView } from "./mix-view.js";
import { createNewMixView } from "./new-mix.js";
import { createPeopleView } from "./people.js";
import { createSharingView } from "./sharing.js";
import { startPolling } from "./tasks.js";

const STATUS_INTERVAL_MS = 3000;
const MAX_APPROVAL_COUNT = 99;
const OWNER_VIEWS = new Map([["sharing", createSharingView], ["people", createPeopleView]]);

function describeCondition(status) {
  if (status.problem) return `Your studio’s agent has a problem: ${status.problem}. Please tell your studio’s owner.`;
  if (!status.isReady) return "Your studio’s agent is starting: it reads your sketches and then connects to the consortium. Finished mixes already draw.";
  return status.isConnected ? "" : "Your studio is not connected to the consortium. Mixes in progress resume by themselves, and finished mixes still draw.";
}

async function countApprovals() {
  const { mixes = [] } = await callAgent("ListMixes", { includesForeign: true, scope: "MIX_SCOPE_NEEDS_APPROVAL", limit: MAX_APPROVAL_COUNT });
  return mixes.length;
}

/** Each view gets `session`, whose `status` is the latest AgentStatus, and a signal that aborts when the view is left. */
export function showShell(root, initialStatus, signOut) {
  const shell = cloneTemplate("shell");
  const session = { status: initialStatus };
  const hasOwnerRole = isOwner(initialStatus.account);
  const pageSignal = new AbortController().signal;
  const sidebar = createMixSidebar(pageSignal);
  let viewController;

  function showRoute() {
    viewController?.abort();
    viewController = new AbortController();
    const [, name, number] = location.hash.match(/^#\/(\w+)(?:\/(\d+))?$/) ?? [];
    const createOwnerView = hasOwnerRole && OWNER_VIEWS.get(name);
    const createView = createOwnerView || (name === "new" && createNewMixView) || (number && createMixView);
    shell.content.replaceChildren(createView ? createView(session, viewController.signal, number) : cloneTemplate("welcome").element);
    shell.columns.dataset.layout = createOwnerView ? "owner" : createView ? "detail" : "list";
    for (const link of shell.navigation.children) link.ariaCurrent = link.dataset.section === (createOwnerView ? name : "mixes") ? "page" : null;
    sidebar.selectMix(number);
  }

  async function refreshStatus() {
    session.status = await callAgent("GetStatus");
    setMessage(shell.banner, describeCondition(session.status));
    const approvalCount = hasOwnerRole ? await countApprovals() : 0;
    setMessage(shell.approvalCount, approvalCount ? `${approvalCount} to approve` : "");
  }

  document.title = `sketchmix · ${initialStatus.studio}`;
  shell.studio.textContent = initialStatus.studio;
  shell.account.textContent = initialStatus.account.name;
  shell.navigation.hidden = !hasOwnerRole;
  shell.sidebar.append(sidebar.element);
  shell.signOut.addEventListener("click", signOut);
  shell.skip.addEventListener("click", () => shell.content.focus());
  addEventListener("hashchange", () => {
    showRoute();
    scrollTo(0, 0);
    shell.content.focus({ preventScroll: true });
  });
  root.replaceChildren(shell.element);
  showRoute();
  startPolling(pageSignal, () => STATUS_INTERVAL_MS, refreshStatus, (error) => setMessage(shell.banner, error.message));
}
