// Entry point: signing in and out.

import { cloneTemplate, setMessage } from "../modules/dom.js";
import { callAgent, getToken, readStoredToken, sessionEvents, setToken, storeToken, TOKEN_KEY } from "./api.js";
import { handleSubmit } from "./feedback.js";
import { showShell } from "./shell.js";

const LINK_PREFIX = "#token=";
const REFUSED_MESSAGE =
  "This link or key has expired or belongs to no account of this studio. Ask your studio’s owner for a new one.";
const ENDED_MESSAGE = "Your session has ended, or your account was removed. Sign in again, or ask your studio’s owner for a new link.";
const SESSION_ENDED_KEY = "sketchmix-session-ended";
const root = document.getElementById("root");
let isSigningOut = false;

/** Accepts a link or a token, also with the white space and the case that a mail program or a typist gives it. */
async function signIn(text, hasRefusedLink = false) {
  const token = text.split(LINK_PREFIX).at(-1).replace(/\s/g, "").toUpperCase();
  if (!/^[!-~]+$/.test(token)) throw new Error(REFUSED_MESSAGE);
  const status = await callAgent("GetStatus", {}, { token }).catch((error) => {
    throw error.code === "TOKEN_INVALID" ? new Error(REFUSED_MESSAGE) : error;
  });
  setToken((await callAgent("GetSessionToken", {}, { token })).token);
  storeToken(getToken());
  // A stored token that differs from the refused one belongs to another tab's session.
  sessionEvents.addEventListener("unauthenticated", () => {
    if (readStoredToken() !== getToken()) return reloadPage();
    if (!isSigningOut) sessionStorage.setItem(SESSION_ENDED_KEY, "true");
    forgetSession();
  });
  showShell(root, status, signOut,
    hasRefusedLink ? `${REFUSED_MESSAGE} This browser is still signed in as ${status.account.name}.` : "");
}

/** Reloads, so that no photo, sketch or timer of the account remains. */
function reloadPage() {
  setToken(null);
  location.reload();
}

function forgetSession() {
  localStorage.clear();
  reloadPage();
}

/** The browser forgets the token even if the agent cannot be told. */
function signOut() {
  isSigningOut = true;
  return callAgent("SignOut").then(forgetSession, forgetSession);
}

function showSignIn(text, errorMessage) {
  const page = cloneTemplate("sign-in");
  page.token.value = text;
  setMessage(page.error, errorMessage);
  handleSubmit(page.form, page.form.querySelector("button"), page.error, () => signIn(page.token.value));
  root.replaceChildren(page.element);
  page.token.focus();
}

async function startPage() {
  let text = readStoredToken();
  if (location.hash.startsWith(LINK_PREFIX)) {
    text = location.hash;
    history.replaceState(null, "", "/");
  }
  const hasSessionEnded = sessionStorage.getItem(SESSION_ENDED_KEY);
  sessionStorage.removeItem(SESSION_ENDED_KEY);
  if (!text) return showSignIn("", hasSessionEnded ? ENDED_MESSAGE : "");
  await signIn(text).catch((error) => {
    // A refused link does not end the browser's session, so the sign-in form would misstate it.
    if (error.code === "unreachable" || !text.startsWith(LINK_PREFIX) || !readStoredToken()) throw error;
    return signIn(readStoredToken(), true);
  }).catch((error) => showSignIn(error.code === "unreachable" ? text : "", error.message));
}

addEventListener("hashchange", () => location.hash.startsWith(LINK_PREFIX) && location.reload());
// Another tab has signed in or out. After a sign-in, this tab may refuse the reload and finish its uploads with its own token.
addEventListener("storage", (event) => {
  if ((event.key ?? TOKEN_KEY) !== TOKEN_KEY) return;
  if (event.newValue) location.reload();
  else reloadPage();
});
// By default, a browser leaves the page to show a dropped file.
for (const type of ["dragover", "drop"]) {
  addEventListener(type, (event) => event.dataTransfer.types.includes("Files") && event.preventDefault());
}
startPage();
