// Renders /status. All text enters the page as text nodes, never as markup.

import { createElement } from "./modules/dom.js";
import { formatDuration } from "./modules/format.js";

const REFRESH_INTERVAL_MS = 2000;
const UPLINK_WINDOW_MS = 30000;
const MAX_MIX_ROW_COUNT = 500;
const MIX_STATES = ["running", "waiting", "queued", "complete", "partial", "failed", "cancelled"];

// Accepted bytes by studio at each refresh within UPLINK_WINDOW_MS, oldest first.
const uplinkSamples = [];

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
  const lines = node.health === "unreachable" ? [] : [`${node.role || "joining"} · log index ${node.applied_index}`, node.release];
  return createElement("div", "card",
    createElement("h3", "", node.name, createState(node.health)),
    ...[node.client_address, ...lines, node.detail].map((line) => createElement("p", "", line)));
}

function createStudioRow(studio) {
  const blocked = studio.blocked_mixes;
  const description = `${blocked.length} ${blocked.length === 1 ? "mix" : "mixes"}: ${blocked.map((number) => `#${number}`).join(" ")}`;
  return createElement("tr", "",
    createCell(studio.id),
    createCell(createState(studio.state)),
    createCell(blocked.length ? createElement("span", "waiting", description) : "–"),
    ...[studio.pending_mixes.length, studio.live_mix_count, formatDuration(studio.backlog_ms), formatUplink(studio.id), formatBytes(studio.accepted_delta_bytes)].map(createNumberCell),
    createCell(studio.sharing));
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

function renderStatus(status) {
  const healthyCount = status.nodes.filter((node) => node.health === "healthy").length;
  setChildren("summary", [`${healthyCount} of ${status.nodes.length} nodes healthy · updated ${new Date().toLocaleTimeString()}`]);
  setChildren("warnings", status.warnings.map((warning) => createElement("li", "", warning)));
  setChildren("nodes", status.nodes.map(createNodeCard));
  document.querySelector("main").hidden = false;
  document.getElementById("replicated").hidden = !status.is_available;
  if (!status.is_available) return;

  setChildren("mix-counts", MIX_STATES.map((state) => createElement("div", "card", createElement("strong", "", status.mix_counts[state]), createState(state))));
  recordUplinkSample(status.studios);
  const onlineCount = status.studios.filter((studio) => ["online", "stalled"].includes(studio.state)).length;
  setChildren("studio-count", [`${onlineCount} of ${status.studios.length} online`]);
  setChildren("studios", status.studios.toSorted((left, right) => right.blocked_mixes.length - left.blocked_mixes.length).map(createStudioRow));
  const mixCount = status.live_mixes.length;
  setChildren("mix-count", [mixCount > MAX_MIX_ROW_COUNT ? `first ${MAX_MIX_ROW_COUNT} of ${mixCount}` : mixCount]);
  setChildren("mixes", status.live_mixes.slice(0, MAX_MIX_ROW_COUNT).map(createMixRow));
}

async function sendRequest(method, path, token) {
  const response = await fetch(path, { method, headers: { Authorization: `Bearer ${token}` } });
  if (!response.ok) throw new Error((await response.text()).trim());
  return response;
}

async function refreshStatus() {
  try {
    if (location.hash) {
      const linkToken = location.hash.slice(1);
      history.replaceState(null, "", "/");
      sessionStorage.setItem("token", await (await sendRequest("POST", "/session", linkToken)).text());
    }
    renderStatus(await (await sendRequest("GET", "/status", sessionStorage.getItem("token"))).json());
  } catch (error) {
    document.querySelector("main").hidden = true;
    setChildren("summary", ["Not connected"]);
    setChildren("warnings", [createElement("li", "", `${error.message}. Run “sketchmix cluster dashboard” and open the link that it prints.`)]);
  }
  setTimeout(refreshStatus, REFRESH_INTERVAL_MS);
}

refreshStatus();
