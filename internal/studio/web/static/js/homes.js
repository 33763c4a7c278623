// Follows a takeover by the studio's standby. The page stays loaded, and sends its requests to the origin that has an agent.

const PROBE_INTERVAL_MS = 1000;
const PROBE_TIMEOUT_MS = 3000;
/** How long a request waits for an agent. A takeover takes at most 30 seconds. */
const TAKEOVER_TIMEOUT_MS = 45000;

let agentOrigin = location.origin;
/** The origins of the studio's homes. It is empty without a standby. */
let origins = [];
/** Aborts the requests to agentOrigin when another home has taken over. A sleeping machine closes no connection. */
let takeover = new AbortController();
let search = null;

/** A session without TLS belongs to this machine's process. */
const listOtherOrigins = () => location.protocol === "https:" ? origins.filter((origin) => origin !== location.origin) : [];
const sleep = (durationMs) => new Promise((resolve) => setTimeout(resolve, durationMs));

/** Rejects unless origin has an agent, or reaches one. */
async function probeHome(origin, token) {
  const response = await fetch(`${origin}/agent-probe`,
    { method: "POST", headers: { Authorization: `Bearer ${token}` }, signal: AbortSignal.timeout(PROBE_TIMEOUT_MS) });
  if (response.headers.has("Sketchmix-Not-Acting")) throw new Error(`${origin} has no agent`);
  return { origin, isForwarded: response.headers.has("Sketchmix-Forwarded") };
}

/** A browser calls another origin only once its user has accepted that certificate, which a link offers. */
function showNotice(linkedOrigins, token) {
  const notice = document.getElementById("takeover-notice");
  if (!notice || notice.hidden === !linkedOrigins.length) return;
  notice.hidden = !linkedOrigins.length;
  notice.lastElementChild.replaceChildren(...linkedOrigins.flatMap((origin) =>
    [Object.assign(document.createElement("a"), { href: `${origin}/#token=${token}`, textContent: origin }), " "]));
}

/** Resolves to whether a home has an agent. Concurrent calls share one search. */
function findAgent(token) {
  const others = [location.origin, ...listOtherOrigins()].filter((origin) => origin !== agentOrigin);
  search ??= probeHome(agentOrigin, token).catch(() => Promise.any(others.map((origin) => probeHome(origin, token))))
    .then(({ origin, isForwarded }) => {
      // An agent that the standby reaches may only be slow.
      if (origin !== agentOrigin && !isForwarded) {
        takeover.abort();
        takeover = new AbortController();
      }
      agentOrigin = origin;
      return true;
    }, () => false).then((hasAgent) => {
      search = null;
      showNotice(hasAgent ? [] : listOtherOrigins(), token);
      return hasAgent;
    });
  return search;
}

/**
 * Calls send(origin, signal), which resolves to an object with `headers`, until a home has executed the request. Unless isRepeatable,
 * a request that may have been executed is not sent again.
 */
export async function sendToAgent(token, isRepeatable, send) {
  const deadline = Date.now() + TAKEOVER_TIMEOUT_MS;
  const waitForAgent = async () => {
    while (!(await findAgent(token)) && Date.now() < deadline) await sleep(PROBE_INTERVAL_MS);
  };
  if (origins.length && !isRepeatable) await waitForAgent();
  for (;;) {
    const timer = setInterval(() => origins.length && findAgent(token), PROBE_INTERVAL_MS);
    const attempt = send(agentOrigin, takeover.signal).finally(() => clearInterval(timer));
    const response = await attempt.catch(() => null);
    if (response) origins = response.headers.get("Sketchmix-Homes")?.split(" ").slice(1) ?? [];
    const outcome = response ? response.headers.get("Sketchmix-Not-Acting") : "maybe-executed";
    if (!outcome || !origins.length || (outcome !== "not-executed" && !isRepeatable)) return attempt;
    await sleep(PROBE_INTERVAL_MS / 4);
    await waitForAgent();
    if (Date.now() >= deadline) return attempt;
  }
}
