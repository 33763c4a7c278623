// Entry point: signing in and out.

import { cloneTemplate, setMessage } from "../modules/dom.js";
import { callAgent, getToken, sessionEvents, storeToken, TOKEN_KEY } from "./api.js";
import { handleSubmit } from "./feedback.js";
import { showShell } from "./shell.js";

const LINK_PREFIX = "#token=";
const REFUSED_MESSAGE =
  "This link or key has expired or belongs to no account of this studio. Ask your studio’s owner for a new one.";
const root = document.getElementById("root");

/** Accepts a link or a token, also with the white space and the case that a mail program or a typist gives it. */
async function signIn(text) {
  const token = text.split(LINK_PREFIX).at(-1).replace(/\s/g, "").toUpperCase();
  if (!/^[!-~]+$/.test(token)) throw new Error(REFUSED_MESSAGE);
  const status = await callAgent("GetStatus", {}, { token }).catch((error) => {
    throw error.code === "TOKEN_INVALID" ? new Error(REFUSED_MESSAGE) : error;
  });
  storeToken((await callAgent("GetSessionToken", {}, { token })).token);
  sessionEvents.addEventListener("unauthenticated", forgetSession);
  showShell(root, status, signOut);
}

/** Reloads, so that no photo, sketch or timer of the account remains. */
function forgetSession() {
  localStorage.clear();
  location.reload();
}

/** The browser forgets the token even if the agent cannot be told. */
const signOut = () => callAgent("SignOut").then(forgetSession, forgetSession);

function showSignIn(text, errorMessage) {
  const page = cloneTemplate("sign-in");
  page.token.value = text;
  setMessage(page.error, errorMessage);
  handleSubmit(page.form, page.form.querySelector("button"), page.error, () => signIn(page.token.value));
  root.replaceChildren(page.element);
  page.token.focus();
}

async function startPage() {
  let text = getToken();
  if (location.hash.startsWith(LINK_PREFIX)) {
    text = location.hash;
    history.replaceState(null, "", "/");
  }
  if (!text) return showSignIn("", "");
  await signIn(text).catch((error) => showSignIn(error.code === "unreachable" ? text : "", error.message));
}

addEventListener("hashchange", () => location.hash.startsWith(LINK_PREFIX) && location.reload());
// Another tab has signed in or out.
addEventListener("storage", (event) => (event.key ?? TOKEN_KEY) === TOKEN_KEY && location.reload());
// By default, a browser leaves the page to show a dropped file.
for (const type of ["dragover", "drop"]) {
  addEventListener(type, (event) => event.dataTransfer.types.includes("Files") && event.preventDefault());
}
startPage();
