// Renders /status. All text enters the page as text nodes, never as markup.

import { createElement, setMessage, setText } from "./modules/dom.js";
import { formatDuration } from "./modules/format.js";

const REFRESH_INTERVAL_MS = 2000;
// A refresh takes up to 4 s while a node is silent, and follows REFRESH_INTERVAL_MS.
const STALE_AGE_MS = 7000;
const AGE_CHECK_INTERVAL_MS = 500;
// Exceeds the sum of the server's own timeouts.
const REQUEST_TIMEOUT_MS = 30000;
const MAX_LISTED_MIX_COUNT = 10;
const UPLINK_WINDOW_MS = 30000;
const MAX_MIX_ROW_COUNT = 500;
const MIX_STATES = ["running", "waiting", "queued", "complete", "partial", "failed", "cancelled"];

// Accepted bytes by studio at each refresh within UPLINK_WINDOW_MS, oldest first.
const uplinkSamples = [];
// When the displayed status arrived, or null if none is displayed. The wall clock also advances while a laptop sleeps.
let statusUnixMs = null;
// The cursor of each page of studios up to the selected one, and that of the next.
let cursors = [""];
let nextCursor;
let refreshTimer;
let isRefreshing = false;
const [searchInput, previousButton, nextButton] = ["studio-search", "previous-studios", "next-studios"].map((id) => document.getElementById(id));

const setChildren = (id, children) => document.getElementById(id).replaceChildren(...children);
const createState = (state) => createElement("span", `state ${state}`, state);
const createNumberCell = (text) => createElement("td", "number", text);

function createCell(...children) {
  const cell = createElement("td", "", ...children);
  cell.title = cell.textContent;
  return cell;
}

function formatBytes(byteCount) {
  const exponent = Math.min(4, Math.floor(Math.log10(Math.max(1, byteCount)) / 3));
  return `${(byteCount / 1000 ** exponent).toFixed(exponent ? 1 : 0)} ${["B", "kB", "MB", "GB", "TB"][exponent]}`;
}

function recordUplinkSample(studios) {
  const timeMs = performance.now();
  uplinkSamples.push({ timeMs, bytes: new Map(studios.map((studio) => [studio.id, studio.accepted_delta_bytes])) });
  while (uplinkSamples.length > 2 && timeMs - uplinkSamples[0].timeMs > UPLINK_WINDOW_MS) uplinkSamples.shift();
}

function formatUplink(studioId) {
  const first = uplinkSamples[0];
  const last = uplinkSamples.at(-1);
  if (first === last || !first.bytes.has(studioId)) return "–";
  const bitCount = 8 * Math.max(0, last.bytes.get(studioId) - first.bytes.get(studioId));
  return `${(bitCount / (last.timeMs - first.timeMs)).toFixed(1)} kbps`;
}

function createNodeCard(node) {
  const position = `${node.role || "joining"} · log index ${node.applied_index}`;
  const lines = node.health === "unreachable" ? [] : [position, node.release];
  if (node.last_backup_time) lines.push(`last backup ${formatDuration(Date.now() - Date.parse(node.last_backup_time))} ago`);
  return createElement("div", "card",
    createElement("h3", "", node.name, createState(node.health)),
    ...[node.client_address, ...lines, node.detail].map((line) => createElement("p", "", line)));
}

function formatMixNumbers(numbers) {
  const listed = numbers.slice(0, MAX_LISTED_MIX_COUNT).map((number) => `#${number}`);
  if (listed.length < numbers.length) listed.push("…");
  return `${numbers.length} ${numbers.length === 1 ? "mix" : "mixes"}: ${listed.join(" ")}`;
}

/** Also copies the column headings into the cells, which a narrow screen stacks. */
function setRows(id, rows) {
  const headings = document.getElementById(id).closest("table").querySelectorAll("th");
  for (const row of rows) headings.forEach((heading, index) => (row.cells[index].dataset.label = heading.textContent));
  setChildren(id, rows);
}

function renderBlockedMixes(liveMixes) {
  const byCause = Map.groupBy(liveMixes.filter((mix) => mix.state === "waiting"), (mix) => mix.cause);
  const groups = [...byCause].sort(([, left], [, right]) => right.length - left.length);
  document.getElementById("blocked").hidden = groups.length === 0;
  setChildren("blocked-causes", groups.map(([cause, mixes]) =>
    createElement("li", "", createElement("strong", "", cause), formatMixNumbers(mixes.map((mix) => mix.number)),
      `, requested by ${[...new Set(mixes.map((mix) => mix.cohort[0]))].join(", ")}`)));
}

function renderStaleness() {
  const isStale = statusUnixMs !== null && Math.abs(Date.now() - statusUnixMs) > STALE_AGE_MS;
  const time = new Date(statusUnixMs).toLocaleTimeString();
  document.querySelector("main").classList.toggle("stale", isStale);
  setMessage(document.getElementById("staleness"), isStale ? `This data is stale: the dashboard has not answered since ${time}.` : "");
  if (isStale) setText(document.getElementById("summary"), "Health unknown");
}

const formatAge = (unixMs) => (unixMs > 0 ? `${formatDuration(Math.max(0, Date.now() - unixMs))} ago` : "–");

function createStudioRow(studio) {
  const blocked = studio.blocked_mixes;
  return createElement("tr", "",
    createCell(studio.id),
    createCell(createState(studio.state)),
    createCell(blocked.length ? createElement("span", "waiting", formatMixNumbers(blocked)) : "–"),
    ...[studio.pending_mixes.length, studio.live_mix_count, formatDuration(studio.backlog_ms)].map(createNumberCell),
    ...[formatUplink(studio.id), formatBytes(studio.accepted_delta_bytes)].map(createNumberCell),
    createCell(studio.sharing), createCell(studio.release || "–"),
    ...[formatAge(studio.last_contact_unix_ms), studio.standing_deposit_count].map(createNumberCell),
    createCell(studio.standby || "–"), createNumberCell(formatAge(studio.last_backup_unix_ms)));
}

function createMixRow(mix) {
  const progress = Object.assign(document.createElement("progress"), { max: mix.planned_round_count, value: mix.version });
  return createElement("tr", "",
    createNumberCell(`#${mix.number}`),
    createCell(createState(mix.state)),
    createCell(mix.cause),
    createCell(progress, `${mix.version} of ${mix.planned_round_count}`),
    createNumberCell(formatDuration(Date.now() - Date.parse(mix.created_at))),
    createCell(mix.designer ? `${mix.id} by ${mix.designer}` : mix.id),
    createCell(mix.cohort.join(", ")));
}

function describeOutcome(mix) {
  const drops = mix.cohort.filter((member) => member.drop_reason).map((member) => `${member.studio}: ${member.drop_reason}`);
  return mix.reason || drops.join("; ") || "–";
}

function createEndedMixRow(mix) {
  return createElement("tr", "",
    createNumberCell(`#${mix.mix}`),
    createCell(createState(mix.state)),
    createCell(describeOutcome(mix)),
    createNumberCell(formatDuration(Date.parse(mix.ended_at) - Date.parse(mix.created_at))),
    createCell(`${mix.id} of ${mix.requester}`),
    createCell((mix.stages ?? []).map((stage) => `${stage.stage} ${formatDuration(stage.duration_ms)}`).join(", ")));
}

function renderStatus(status) {
  const healthyCount = status.nodes.filter((node) => node.health === "healthy").length;
  setChildren("summary", [`${healthyCount} of ${status.nodes.length} nodes healthy · updated ${new Date().toLocaleTimeString()}`]);
  setChildren("warnings", status.warnings.map((warning) => createElement("li", "", warning)));
  statusUnixMs = Date.now();
  renderBlockedMixes(status.live_mixes);
  setChildren("nodes", status.nodes.map(createNodeCard));
  document.querySelector("main").hidden = false;
  document.getElementById("replicated").hidden = !status.is_available;
  document.getElementById("warnings").classList.toggle("outage", !status.is_available);
  document.title = `${status.is_available ? "" : "UNAVAILABLE · "}sketchmix cluster`;
  if (!status.is_available) return;

  setChildren("mix-counts", MIX_STATES.map((state) =>
    createElement("div", "card", createElement("strong", "", status.mix_counts[state]), createState(state))));
  recordUplinkSample(status.studios);
  setChildren("studio-count", [`${status.online_studio_count} of ${status.online_studio_count + status.offline_studio_count} online`]);
  nextCursor = status.next_after;
  [previousButton.disabled, nextButton.disabled] = [cursors.length === 1, !nextCursor];
  previousButton.hidden = nextButton.hidden = previousButton.disabled && nextButton.disabled;
  setRows("studios",
    status.studios.toSorted((left, right) => right.blocked_mixes.length - left.blocked_mixes.length).map(createStudioRow));
  const mixCount = status.live_mixes.length;
  setChildren("mix-count", [mixCount > MAX_MIX_ROW_COUNT ? `first ${MAX_MIX_ROW_COUNT} of ${mixCount}` : mixCount]);
  setRows("mixes", status.live_mixes.slice(0, MAX_MIX_ROW_COUNT).map(createMixRow));
  setRows("ended-mixes", status.ended_mixes.map(createEndedMixRow));
}

async function sendRequest(method, path, token) {
  const headers = { Authorization: `Bearer ${token}` };
  const response = await fetch(path, { method, headers, signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS) });
  if (!response.ok) throw new Error((await response.text()).trim());
  return response;
}

async function refreshStatus() {
  const requested = cursors;
  isRefreshing = true;
  try {
    if (location.hash) {
      const linkToken = location.hash.slice(1);
      history.replaceState(null, "", "/");
      sessionStorage.setItem("token", await (await sendRequest("POST", "/session", linkToken)).text());
    }
    const query = new URLSearchParams({ search: searchInput.value, after: requested.at(-1) });
    const status = await (await sendRequest("GET", `/status?${query}`, sessionStorage.getItem("token"))).json();
    if (requested === cursors) renderStatus(status);
  } catch (error) {
    statusUnixMs = null;
    document.querySelector("main").hidden = true;
    setChildren("summary", ["Not connected"]);
    const remedy = "Run “sketchmix cluster dashboard” and open the link that it prints.";
    setChildren("warnings", [createElement("li", "", `${error.message}. ${remedy}`)]);
  }
  renderStaleness();
  isRefreshing = false;
  refreshTimer = setTimeout(refreshStatus, requested === cursors ? REFRESH_INTERVAL_MS : 0);
}

function selectPage(selected) {
  [cursors, nextCursor] = [selected, undefined];
  clearTimeout(refreshTimer);
  if (!isRefreshing) refreshStatus();
}

searchInput.addEventListener("input", () => selectPage([""]));
previousButton.addEventListener("click", () => cursors.length > 1 && selectPage(cursors.slice(0, -1)));
nextButton.addEventListener("click", () => nextCursor && selectPage([...cursors, nextCursor]));
setInterval(renderStaleness, AGE_CHECK_INTERVAL_MS);
refreshStatus();
