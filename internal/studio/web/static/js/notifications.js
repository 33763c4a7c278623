// The studio's events: a count of the unread ones, their list, and the system's notifications.

import { cloneTemplate, createRowUpdater, setMessage, setText } from "../modules/dom.js";
import { formatTime } from "../modules/format.js";
import { callAgent } from "./api.js";
import { requestRefresh } from "./tasks.js";

const EVENT_INTERVAL_MS = 3000;
const MAX_EVENT_COUNT = 99;
/** The time of the newest event that this browser has listed. */
const READ_KEY = "sketchmix-events-read";

let events = [];
const arrivals = new EventTarget();

const countUnreadEvents = () => events.filter((event) => event.unixMs > Number(localStorage.getItem(READ_KEY))).length;

/** Polls also while the page is hidden, which is when a notification is useful. */
export function followEvents(countElement) {
  let afterSequence;
  async function pollEvents() {
    const { events: added = [], lastSequence = 0 } = await callAgent("ListEvents", { afterSequence });
    if (afterSequence !== undefined && added.length) {
      requestRefresh();
      const notifies = !document.hasFocus() && globalThis.Notification?.permission === "granted";
      for (const event of notifies ? added : []) showSystemNotification(event);
    }
    afterSequence = lastSequence;
    events = [...added.toReversed(), ...events].slice(0, MAX_EVENT_COUNT);
    arrivals.dispatchEvent(new Event("events"));
  }
  const runPoll = () =>
    pollEvents().catch(() => {}).then(() => setTimeout(runPoll, EVENT_INTERVAL_MS)); // The banner reports outages.
  for (const type of ["events", "read"]) {
    arrivals.addEventListener(type, () => setMessage(countElement, String(countUnreadEvents() || "")));
  }
  runPoll();
}

function showSystemNotification(event) {
  try {
    new Notification("sketchmix", { body: event.message, tag: event.sequence }).onclick = () => focus();
  } catch {
    // Chrome on Android allows notifications only from a service worker.
  }
}

export function createEventsView(session, signal) {
  const view = cloneTemplate("events");
  const updateRows = createRowUpdater(view.rows, (event) => event, (event) => {
    const row = cloneTemplate("event");
    setText(row.message, event.message);
    row.time.textContent = formatTime(event.unixMs);
    if (event.mix) row.message.href = event.requester === session.status.studio ? `#/mixes/${event.mix}` : "#/sharing";
    return { element: row.element, update: () => {} };
  });
  function renderEvents() {
    updateRows(events);
    setMessage(view.message, events.length ? "" : "Nothing has happened yet.");
    view.allow.hidden = globalThis.Notification?.permission !== "default";
    if (events.length && !document.hidden) localStorage.setItem(READ_KEY, events[0].unixMs);
    arrivals.dispatchEvent(new Event("read"));
  }
  arrivals.addEventListener("events", renderEvents, { signal });
  view.allow.addEventListener("click", () => Notification.requestPermission().then(renderEvents));
  renderEvents();
  return view.element;
}
