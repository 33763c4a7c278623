// Calls of the agent's AgentService, as Connect JSON. A field with its default value is absent from a response.

const TOKEN_KEY = "sketchmix-token";
/** Above the agent's own timeout for a coordinator call, so that the agent's explanation arrives first. */
const REQUEST_TIMEOUT_MS = 45000;
const UNREACHABLE_MESSAGE = "Your studio’s sketchmix agent is not answering. Check your network, or ask your studio’s owner whether it is running." +
  (location.protocol === "https:" ? "" : " After a restart, sign in with a new link.");
const READ_METHOD_PATTERN = /^(Get|List|Draw|Export)/;

/** Receives the event "unauthenticated" when the agent refuses the stored token. */
export const sessionEvents = new EventTarget();

// The token is not a cookie, because a cookie would also reach every other port of the host.
export const getToken = () => localStorage.getItem(TOKEN_KEY);
export const storeToken = (token) => localStorage.setItem(TOKEN_KEY, token);
export const clearToken = () => localStorage.removeItem(TOKEN_KEY);

/** `code` is a Connect status code, or "unreachable". */
class AgentError extends Error {
  constructor(code, message) {
    super(message);
    this.code = code;
  }
}

/** Turns the agent's message into a sentence, without its advice about commands. */
function describeFailure(method, { code, message = code }) {
  if (code === "unavailable" && method === "VetoMix") return "The veto is in force in your studio. The consortium learns of it when the connection is back.";
  if (code === "unavailable") {
    return `The consortium did not answer${READ_METHOD_PATTERN.test(method) ? "" : ", so this may or may not have taken effect"}. Try again in a moment.`;
  }
  const text = message.replace(/; [^;]*`sketchmix [^`]*`$/, "");
  return text.charAt(0).toUpperCase() + text.slice(1) + (text.endsWith(".") ? "" : ".");
}

export async function callAgent(method, request = {}, token = getToken()) {
  let response, body;
  try {
    response = await fetch(`/sketchmix.v1.AgentService/${method}`, {
      method: "POST",
      headers: { "Content-Type": "application/json", Authorization: `Bearer ${token}` },
      body: JSON.stringify(request),
      signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS),
    });
    body = await response.json();
  } catch {
    throw new AgentError("unreachable", UNREACHABLE_MESSAGE);
  }
  if (response.ok) return body;
  if (body.code === "unauthenticated" && token === getToken()) sessionEvents.dispatchEvent(new Event("unauthenticated"));
  throw new AgentError(body.code, describeFailure(method, body));
}

export const isOwner = (account) => account.role === "ACCOUNT_ROLE_OWNER";
