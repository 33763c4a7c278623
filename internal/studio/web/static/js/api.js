// Calls of the agent's AgentService, as Connect JSON. A field with its default value is absent from a response.

import { sendToAgent } from "./homes.js";

export const TOKEN_KEY = "sketchmix-token";
/** The longest time without progress. It is above the agent's own timeout for a coordinator call, whose explanation is better. */
const IDLE_TIMEOUT_MS = 45000;
const SERVICE_PATH = "/sketchmix.v1.AgentService";
const FILES_PATH = "/workspace/files";
/** A streamed message follows one byte of flags and four of its length. */
const ENVELOPE_BYTES = 5;
const END_OF_STREAM_FLAG = 2;
const UNREACHABLE_MESSAGE = "Your studio’s sketchmix agent is not answering. Check your network, or ask your studio’s owner " +
  `whether it is running.${location.protocol === "https:" ? "" : " After a restart, sign in with a new link."}`;
/** The page's own words for an AgentErrorCode or a Connect status code. */
const MESSAGES_BY_CODE = {
  COORDINATOR_UNAVAILABLE: "The consortium did not answer. Try again in a moment.",
  OUTCOME_UNKNOWN: "The consortium did not answer, so this may or may not have taken effect. Try again in a moment.",
  deadline_exceeded: "This took too long, and may or may not have taken effect. Try again in a moment.",
  MIX_UNKNOWN: "This mix does not exist, or it has been deleted.",
};

/** Receives the event "unauthenticated" when the agent refuses this tab's token. */
export const sessionEvents = new EventTarget();

/** The token of the account that this tab shows, or null. Another tab can replace the stored token at any time. */
let tabToken = null;
export const getToken = () => tabToken;
export const setToken = (token) => (tabToken = token);

// The token is not a cookie, because a cookie would also reach every other port of the host.
export const readStoredToken = () => localStorage.getItem(TOKEN_KEY);
export const storeToken = (token) => localStorage.setItem(TOKEN_KEY, token);
export const isOwner = (account) => account.role === "ACCOUNT_ROLE_OWNER";

/** `code` is an AgentErrorCode without its prefix, or else a Connect status code, or "unreachable". */
const createError = (code, message) => Object.assign(new Error(message), { code });
const createUnreachableError = () => createError("unreachable", UNREACHABLE_MESSAGE);

function decodeError({ code, message = code, details = [] }, token = getToken()) {
  if (code === "unauthenticated" && token === getToken()) sessionEvents.dispatchEvent(new Event("unauthenticated"));
  const agentCode =
    details.find((detail) => detail.type === "sketchmix.v1.AgentError")?.debug.code.replace("AGENT_ERROR_CODE_", "");
  const refusalCode = details.find((detail) => detail.type === "sketchmix.v1.Refusal")?.debug.code;
  const sentence = message.charAt(0).toUpperCase() + message.slice(1) + (message.endsWith(".") ? "" : ".");
  return Object.assign(createError(agentCode ?? code, MESSAGES_BY_CODE[agentCode ?? code] ?? sentence), { refusalCode });
}

const throwUnreachable = () => Promise.reject(createUnreachableError());
const buildHeaders = (contentType, token = getToken()) => ({ "Content-Type": contentType, Authorization: `Bearer ${token}` });

/** These methods change nothing, or have one effect however often they are executed. So does a request for a mix that has an ID. */
const REPEATABLE_METHODS = /^(Get|List|Plan|Export|Download|Draw|Read|SaveBlend|RemoveFiles|SetCorrection|SetDefaultStyle)/;
const isRepeatable = (method, request) => REPEATABLE_METHODS.test(method) || (/^(Create|Repeat)Mix$/.test(method) && Boolean(request.id));

/** These methods can undo a restriction. They carry the agent's tag of its restrictions, so that a request which arrives late undoes none. */
const WIDENING_METHODS = ["AdoptPairs", "ApproveMix", "EnableModel", "ReleasePairs", "RemoveStyle", "SetSharing", "SetWorkerPermission",
  "UpdateLimits", "UpdatePolicy", "UpdateSides"];
const RESTRICTION_TAG_HEADER = "Sketchmix-Restriction-Tag";

async function sendRequest(method, request, { token = getToken(), keepalive = false }) {
  const canWiden = WIDENING_METHODS.includes(method) && !request.isDryRun;
  const tag = canWiden && (await sendRequest("GetStatus", {}, { token })).headers.get(RESTRICTION_TAG_HEADER);
  const response = await sendToAgent(token, isRepeatable(method, request), (origin, signal) => fetch(`${origin}${SERVICE_PATH}/${method}`, {
    method: "POST", headers: { ...buildHeaders("application/json", token), ...(tag && { [RESTRICTION_TAG_HEADER]: tag }) },
    body: JSON.stringify(request), signal: AbortSignal.any([signal, AbortSignal.timeout(IDLE_TIMEOUT_MS)]), keepalive,
  })).catch(throwUnreachable);
  const body = await response.json().catch(throwUnreachable);
  if (!response.ok) throw decodeError(body, token);
  return { body, headers: response.headers };
}

/** options may have `token`, and `keepalive`, with which the request outlives the page. */
export const callAgent = async (method, request = {}, options = {}) => (await sendRequest(method, request, options)).body;

/** Returns a function that postpones the call of abort by IDLE_TIMEOUT_MS. Aborting a finished transfer does nothing. */
function startIdleTimer(abort) {
  let timer = setTimeout(abort, IDLE_TIMEOUT_MS);
  return () => {
    clearTimeout(timer);
    timer = setTimeout(abort, IDLE_TIMEOUT_MS);
  };
}

/** Yields the messages of a streaming method. It throws unless the stream is complete. */
export async function* streamAgent(method, request) {
  const controller = new AbortController();
  const postponeTimeout = startIdleTimer(() => controller.abort());
  const payload = new TextEncoder().encode(JSON.stringify(request));
  const envelope = new DataView(new ArrayBuffer(ENVELOPE_BYTES));
  envelope.setUint32(1, payload.length);
  const response = await sendToAgent(getToken(), isRepeatable(method, request), (origin, signal) => fetch(`${origin}${SERVICE_PATH}/${method}`, {
    method: "POST", headers: buildHeaders("application/connect+json"), body: new Blob([envelope, payload]),
    signal: AbortSignal.any([signal, controller.signal]),
  })).catch(throwUnreachable);
  const reader = response.body.getReader();
  let buffer = new Uint8Array();
  async function readBytes(count) {
    const chunks = [buffer];
    for (let length = buffer.length; length < count; length += chunks.at(-1).length) {
      chunks.push((await reader.read().catch(throwUnreachable)).value ?? (await throwUnreachable()));
      postponeTimeout();
    }
    const bytes = chunks.length === 1 ? buffer : new Uint8Array(await new Blob(chunks).arrayBuffer());
    buffer = bytes.subarray(count);
    return bytes.slice(0, count);
  }
  for (;;) {
    const header = new DataView((await readBytes(ENVELOPE_BYTES)).buffer);
    const message = JSON.parse(new TextDecoder().decode(await readBytes(header.getUint32(1))));
    if (!(header.getUint8(0) & END_OF_STREAM_FLAG)) yield message;
    else if (message.error) throw decodeError(message.error);
    else return;
  }
}

/** Returns a file of the workspace, or its thumbnail, as a Blob. */
export async function fetchFile(id, { isThumbnail = false } = {}) {
  const response = await sendToAgent(getToken(), true, (origin, signal) =>
    fetch(`${origin}${FILES_PATH}/${id}${isThumbnail ? "?thumbnail" : ""}`, { headers: buildHeaders("application/json"), signal }))
    .catch(throwUnreachable);
  if (!response.ok) throw decodeError(await response.json().catch(throwUnreachable));
  return response.blob().catch(throwUnreachable);
}

/** Adds blob to the workspace and returns its WorkspaceFile. It takes as long as the network needs. fetch reports no progress. */
export async function uploadFile(blob, parameters, reportProgress = () => {}) {
  // A file's ID is a digest of its name and content, so a repetition adds no second file.
  const { request } = await sendToAgent(getToken(), true, (origin, signal) => new Promise((resolve, reject) => {
    const request = new XMLHttpRequest();
    const abort = () => request.abort();
    const postponeTimeout = startIdleTimer(abort);
    signal.addEventListener("abort", abort);
    request.open("POST", `${origin}${FILES_PATH}?${new URLSearchParams(parameters)}`);
    for (const header of Object.entries(buildHeaders("application/octet-stream"))) request.setRequestHeader(...header);
    request.responseType = "json";
    request.upload.onprogress = (event) => {
      postponeTimeout();
      reportProgress(event.loaded / event.total);
    };
    request.onloadend = () => {
      signal.removeEventListener("abort", abort);
      if (request.response) resolve({ request, headers: { get: (name) => request.getResponseHeader(name) } });
      else reject(createUnreachableError());
    };
    request.send(blob);
  }));
  if (request.status !== 200) throw decodeError(request.response);
  return request.response;
}
