// Polling, and the handling of failed requests.

/** @import {Status} from "./api.js" */
import { ApiError, fetchJson, hasToken, storeToken } from "./api.js";
import { openApp, refreshApps, renderFailure as renderAppsFailure } from "./apps.js";
import { formatDuration, getElement, getInput, handleButtonClicks } from "./dom.js";
import { startPolling } from "./polling.js";
import { renderRegions } from "./regions.js";
import { setMembers, setServerFilter } from "./servers.js";
import { renderCount, renderQuarantine, renderState, renderStatus } from "./summary.js";
import { refreshTop } from "./top.js";

const STATUS_INTERVAL_MS = 1000;
/** The header reports a status request that has been pending for this long. */
const STATUS_TIMEOUT_MS = 1500;
/** The lists cost the agent time in proportion to the fleet's size, so they are fetched less often. */
const LIST_INTERVAL_MS = 5000;
const AGE_INTERVAL_MS = 250;

/** @type {{status: Status, timeMs: number} | undefined} */
let latest;

async function refreshMembers() {
  const [{ members }, { regions }] = await Promise.all(["v1/members", "v1/regions"].map(fetchJson));
  setMembers(members);
  renderRegions(regions);
  renderCount("region-count", regions.length, "");
}

async function refreshQuarantine() {
  renderQuarantine((await fetchJson("v1/quarantine")).entries);
}

/** @type {(status: Status | undefined) => string} */
const summarizeMembers = (status) => [status?.ready, status?.fresh, status?.alive_count, status?.dead_count].join();

async function refreshStatus() {
  const timer = setTimeout(renderNoResponse, STATUS_TIMEOUT_MS);
  /** @type {Status} */
  const status = await fetchJson("v1/status").finally(() => clearTimeout(timer));
  const previous = latest?.status;
  latest = { status, timeMs: Date.now() };
  showTokenForm(false);
  renderStatus(status);
  getElement("content").classList.remove("outdated");
  if (status.quarantine_count !== previous?.quarantine_count) requestQuarantine();
  if (summarizeMembers(status) !== summarizeMembers(previous)) {
    requestMembers();
    requestApps();
  }
}

function renderAge() {
  if (latest) getElement("age").textContent = `data ${formatDuration((Date.now() - latest.timeMs) / 1000)} old`;
}

/** @param {boolean} visible */
function showTokenForm(visible) {
  getElement("token-form").hidden = !visible;
  getElement("content").hidden = visible;
}

function renderNoResponse() {
  getElement("content").classList.add("outdated");
  renderState("unreachable", "bad", ["The agent does not respond, so the data below is outdated. Retrying."]);
}

/** @param {Error} error */
function renderStatusFailure(error) {
  if (!(error instanceof ApiError)) {
    renderNoResponse();
  } else if (error.status === 401) {
    showTokenForm(true);
    renderState("token required", "warning", []);
    getElement("token-error").textContent = hasToken() ? "The agent refused this token." : "";
  } else {
    getElement("content").classList.add("outdated");
    renderState("error", "bad", [error.message]);
  }
}

/**
 * Polls one part of the page. A failure is shown in the part's own note, which the next success replaces.
 * @param {() => Promise<void>} refresh
 * @param {number} intervalMs
 * @param {string} noteId
 */
function pollPart(refresh, intervalMs, noteId) {
  return startPolling(refresh, intervalMs, (error) => {
    getElement(noteId).textContent = `Not updated: ${error.message}`;
  });
}

const requestMembers = pollPart(refreshMembers, LIST_INTERVAL_MS, "servers-note");
const requestQuarantine = pollPart(refreshQuarantine, LIST_INTERVAL_MS, "quarantine-note");
const requestApps = startPolling(refreshApps, LIST_INTERVAL_MS, renderAppsFailure);
// The agent counts only during a request, so the next one follows at once.
pollPart(refreshTop, 0, "top-note");
startPolling(refreshStatus, STATUS_INTERVAL_MS, renderStatusFailure);
setInterval(renderAge, AGE_INTERVAL_MS);

getElement("token-form").addEventListener("submit", (event) => {
  event.preventDefault();
  storeToken(getInput("token").value.trim());
  getElement("token-error").textContent = "";
});

/** @param {string} filter */
function showServers(filter) {
  setServerFilter(filter);
  getElement("servers-card").scrollIntoView({ block: "nearest" });
}

handleButtonClicks("regions", (region) => showServers(`region:${region}`));
handleButtonClicks("top-owners", (node) => showServers(`server:${node}`));
handleButtonClicks("top-apps", openApp);
handleButtonClicks("history", openApp);
