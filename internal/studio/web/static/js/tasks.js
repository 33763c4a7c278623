// Scheduling of repeated requests.

/** Returns a function that runs task. Calls during a run cause one further run, so the last call always takes effect. */
export function createCoalescedTask(task) {
  let isRunning = false;
  let isRequested = false;
  return async () => {
    isRequested = true;
    if (isRunning) return;
    isRunning = true;
    try {
      while (isRequested) {
        isRequested = false;
        await task();
      }
    } finally {
      isRunning = false;
    }
  };
}

/** Receives the event "change" after a known change, which makes every poll run at once. */
const refreshEvents = new EventTarget();
export const requestRefresh = () => refreshEvents.dispatchEvent(new Event("change"));

/**
 * Runs task now, and getIntervalMs() after each run while the page is visible, until signal aborts. Returns a function
 * that runs it at once. Polling holds no connection, of which a browser allows six per host over all its tabs.
 */
export function startPolling(signal, getIntervalMs, task, reportError) {
  let timer;
  const runTask = createCoalescedTask(async () => {
    clearTimeout(timer);
    if (signal.aborted) return;
    await task().catch(reportError);
    timer = setTimeout(runIfVisible, getIntervalMs());
  });
  const runIfVisible = () => document.hidden || runTask();
  document.addEventListener("visibilitychange", runIfVisible, { signal });
  refreshEvents.addEventListener("change", runTask, { signal });
  runTask();
  return runTask;
}
