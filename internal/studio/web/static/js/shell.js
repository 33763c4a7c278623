// The frame of a signed-in page: the header, the agent's condition, and routing by the URL's fragment.

import { cloneTemplate, setMessage } from "../modules/dom.js";
import { callAgent, getToken, isOwner } from "./api.js";
import { createKeptView } from "./kept.js";
import { createMixSidebar } from "./mix-list.js";
import { createMixView } from "./mix-view.js";
import { createNewMixView } from "./new-mix.js";
import { createEventsView, followEvents } from "./notifications.js";
import { createPeopleView } from "./people.js";
import { createRecordsView } from "./records.js";
import { createSharingView } from "./sharing.js";
import { startPolling } from "./tasks.js";
import { confirmLeaving, describeUnsavedChange } from "./unsaved.js";

const STATUS_INTERVAL_MS = 3000;
const MAX_APPROVAL_COUNT = 99;
/** The sections besides the mixes. They have no list of mixes beside them. */
const SECTIONS = [["kept", createKeptView], ["events", createEventsView]];
const OWNER_SECTIONS = [["sharing", createSharingView], ["records", createRecordsView], ["people", createPeopleView]];

/** isReady is false at the agent's start, but also whenever a style is new or has lost pairs. */
function describePreparation(status) {
  if (status.isReady) return "";
  const { name, activity } = status.styles?.find((style) => style.activity) ?? {};
  if (activity) return `Your studio’s agent is preparing ${name ? `the style ${name}` : "the default style"}: its ${activity}.`;
  return status.isConnected ? "Your studio’s agent is reading your sketches." : "";
}

function describeCondition(status) {
  const advice = isOwner(status.account) ? "" : " Please tell your studio’s owner.";
  if (status.problem) return `Your studio’s agent has a problem: ${status.problem}.${advice}`;
  if (status.limits?.isPaused) return "Your studio’s owner has paused training. Finished mixes still draw.";
  const preparation = describePreparation(status);
  if (status.isConnected) return preparation && `${preparation} Finished mixes still draw.`;
  const outage = "Your studio is not connected to the consortium. Mixes in progress resume by themselves, and finished mixes still draw.";
  return `${preparation} ${outage}`.trim();
}

/** While the agent is connected, a restriction is unconfirmed only for one round trip. */
function describeUnconfirmedRestriction({ hasUnconfirmedRestriction, isConnected, account }) {
  if (!hasUnconfirmedRestriction || isConnected || !isOwner(account)) return "";
  return "The consortium has not confirmed your latest restriction, so partners can still use what is at the coordinator. Keep the agent running.";
}

/** Only an owner’s status has `backup`. */
function describeBackups({ backup }) {
  if (backup && !backup.schedule) {
    return "This studio has no automatic backup, so a lost disk would cost its mixes. On the agent’s machine, run: " +
      "sketchmix studio backup-schedule DIR";
  }
  return backup?.problem ? `Check the automatic backups: ${backup.problem}` : "";
}

function describeStandby({ standby, account }) {
  if (!standby || standby.isSynchronized || !isOwner(account)) return "";
  return `The standby ${standby.standbyName} is out of sync, so it would not take over from ${standby.agentName}.`;
}

async function countApprovals() {
  const request = { includesForeign: true, scope: "MIX_SCOPE_NEEDS_APPROVAL", limit: MAX_APPROVAL_COUNT };
  const { mixes = [] } = await callAgent("ListMixes", request);
  return mixes.length;
}

/** Each view gets `session`, whose `status` is the latest AgentStatus, and a signal that aborts when the view is left. */
export function showShell(root, initialStatus, signOut, signInNotice) {
  const shell = cloneTemplate("shell");
  const session = { status: initialStatus };
  const hasOwnerRole = isOwner(initialStatus.account);
  const pageSignal = new AbortController().signal;
  const sidebar = createMixSidebar(pageSignal);
  const sections = new Map([...SECTIONS, ...(hasOwnerRole ? OWNER_SECTIONS : [])]);
  let viewController;

  function showRoute() {
    viewController?.abort();
    viewController = new AbortController();
    history.replaceState({ isVisited: true }, "");
    const [, name, number] = location.hash.match(/^#\/(\w+)(?:\/(\d+))?$/) ?? [];
    const createSection = sections.get(name);
    const createView = createSection || (name === "new" && createNewMixView) || (number && createMixView);
    shell.content.replaceChildren(createView ? createView(session, viewController.signal, number)
      : cloneTemplate("welcome").element);
    shell.columns.dataset.layout = createSection ? "section" : createView ? "detail" : "list";
    for (const link of shell.navigation.children) {
      link.ariaCurrent = link.dataset.section === (createSection ? name : "mixes") ? "page" : null;
    }
    sidebar.selectMix(number);
  }

  async function refreshStatus() {
    session.status = await callAgent("GetStatus");
    setMessage(shell.banner, `${describeUnconfirmedRestriction(session.status)} ${describeCondition(session.status)}`.trim());
    setMessage(shell.backupNotice, `${describeStandby(session.status)} ${describeBackups(session.status)}`.trim());
    const approvalCount = hasOwnerRole ? await countApprovals() : 0;
    setMessage(shell.approvalCount, approvalCount ? `${approvalCount} to approve` : "");
  }

  document.title = `sketchmix · ${initialStatus.studio}`;
  shell.studio.textContent = initialStatus.studio;
  shell.account.textContent = initialStatus.account.name;
  for (const link of shell.navigation.children) {
    link.hidden = link.dataset.section !== "mixes" && !sections.has(link.dataset.section);
  }
  setMessage(shell.signInNotice, signInNotice);
  setMessage(shell.backupNotice, describeBackups(initialStatus));
  shell.sidebar.append(sidebar.element);
  shell.signOut.addEventListener("click", () => confirmLeaving(signOut));
  shell.skip.addEventListener("click", () => shell.content.focus());
  addEventListener("beforeunload", (event) => getToken() && describeUnsavedChange() && event.preventDefault());
  addEventListener("hashchange", ({ oldURL, newURL }) => {
    if (describeUnsavedChange()) {
      // Back and Forward arrive at a visited entry, which must stay in the history. A link has added a new one.
      const isVisited = Boolean(history.state?.isVisited);
      history[isVisited ? "pushState" : "replaceState"]({ isVisited: true }, "", oldURL);
      return confirmLeaving(() => (isVisited ? history.back() : location.replace(newURL)));
    }
    setMessage(shell.signInNotice, "");
    showRoute();
    scrollTo(0, 0);
    shell.content.focus({ preventScroll: true });
  });
  root.replaceChildren(shell.element);
  showRoute();
  followEvents(shell.eventCount);
  startPolling(pageSignal, () => STATUS_INTERVAL_MS, refreshStatus, (error) => setMessage(shell.banner, error.message));
}
