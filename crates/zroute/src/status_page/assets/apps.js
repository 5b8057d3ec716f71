// The search for apps and instances, and the selected one's instances with the reason that each is or is not routed.

/** @import {Apps, ExplainedInstance, Explanation} from "./api.js" */
import { fetchJson } from "./api.js";
import {
  createButton,
  createElement,
  formatNumber,
  getElement,
  getInput,
  handleButtonClicks,
  renderTable,
  updateChildren,
} from "./dom.js";
import { fetchHistory } from "./history.js";
import { getParameter, setParameters } from "./location.js";

const MAX_APPS = 12;
const MAX_INSTANCES = 100;
const MAX_MISSING_OWNERS = 5;
const SEARCH_DELAY_MS = 150;
const COLUMNS = [{ title: "Instance" }, { title: "Routing" }];
const NAME_PATTERN = /^[a-z0-9-]{1,63}$/;

const searchInput = getInput("app-search");
let searchTimer = 0;
/** Counts the user's changes to the search and the selection. */
let inputCount = 0;

/** @typedef {{target: string, label: string, instance_count: number, routable_count: number}} Match */

/**
 * @param {string} target `app:NAME` or `instance:ID`, which is also the URL's `open` parameter.
 * @returns {Promise<Explanation | undefined>}
 */
async function fetchExplanation(target) {
  const [kind, name = ""] = target.split(":");
  if (!NAME_PATTERN.test(name)) return undefined;
  return fetchJson(kind === "app" ? `v1/apps/${name}/explain?limit=${MAX_INSTANCES}` : `v1/explain/${name}`);
}

/**
 * Returns the app with exactly this name, the instances with this id, then the other apps that contain the text.
 * @param {string} text
 * @returns {Promise<{matches: Match[], note: string}>}
 */
async function fetchMatches(text) {
  const query = new URLSearchParams({ search: text, limit: String(MAX_APPS) });
  /** @type {[Apps, Explanation | undefined]} */
  const [{ apps, truncated, missing_owners }, byId] = await Promise.all([
    fetchJson(`v1/apps?${query}`),
    fetchExplanation(`instance:${text}`),
  ]);
  /** @type {Match[]} */
  const matches = apps.map((app) => ({ ...app, target: `app:${app.app}`, label: app.app }));
  const deletedApp = apps[0]?.app === text ? undefined : await fetchExplanation(`app:${text}`);
  if (deletedApp?.history.length) matches.unshift({ ...deletedApp, target: `app:${text}`, label: text });
  if (byId?.instance_count || byId?.history.length || (apps.length === 0 && byId?.quarantine.length)) {
    matches.splice(apps[0]?.app === text ? 1 : 0, 0, { ...byId, target: `instance:${text}`, label: `instance ${text}` });
  }
  const notes = [matches.length === 0 ? "No app name or instance id matches." : truncated ? "More apps match." : ""];
  const owners = Object.entries(missing_owners).map(([node, verdict]) => `${node} (${verdict})`);
  if (owners.length > 0) {
    const suffix = owners.length > MAX_MISSING_OWNERS ? " and others" : "";
    notes.push(`This agent may lack rows of ${owners.slice(0, MAX_MISSING_OWNERS).join(", ")}${suffix}.`);
  }
  return { matches, note: notes.join(" ").trim() };
}

/** @type {(match: Match) => HTMLElement} */
function createMatchButton({ target, label, instance_count, routable_count }) {
  const counts = `${formatNumber(routable_count)}/${formatNumber(instance_count)}`;
  const button = createButton(target, "", label, createElement("small", routable_count > 0 ? "note" : "bad", counts));
  return Object.assign(button, { title: `${counts} routable`, ariaPressed: String(target === getParameter("open")) });
}

/** @type {(instance: ExplainedInstance) => Node[]} */
function createInstanceCells({ node, routable, verdict, reason, warning, row }) {
  const label = verdict === "not_running" && row ? row.state : verdict.replaceAll("_", " ");
  const location = row ? `${row.app} on ${node} at ${row.address}` : `on ${node}`;
  return [
    createElement("div", "", createElement("div", "", row?.id ?? "–"), createElement("div", "note", location)),
    createElement(
      "div",
      "",
      createElement("div", `verdict ${routable ? "good" : "bad"}`, label),
      createElement("div", "reason note", reason),
      createElement("div", "note warning", warning ?? ""),
    ),
  ];
}

/**
 * @param {string} target
 * @param {Explanation | undefined} explanation
 */
function renderInstances(target, explanation) {
  getElement("app-detail").hidden = !explanation;
  if (!explanation) return;
  const { instances, instance_count, routable_count, quarantine } = explanation;
  const counts = `${formatNumber(routable_count)} of ${formatNumber(instance_count)} routable`;
  const limitNote = instances.length < instance_count ? ` (first ${instances.length} shown, unroutable first)` : "";
  getElement("app-title").textContent = `${target.replace(":", " ")}: ${counts}${limitNote}`;
  renderTable("instances", COLUMNS, instances.map(createInstanceCells));
  const rejections = quarantine.map(({ source, detail }) => `Rejected update from ${source}: ${detail}`);
  updateChildren(getElement("app-rejections"), rejections.map((text) => createElement("p", "reason note warning", text)));
}

/**
 * Repeats the search and reloads the selection. The responses are dropped if the user has changed either meanwhile.
 * @param {boolean} opensFirstMatch
 */
export async function refreshApps(opensFirstMatch = false) {
  const startInputCount = inputCount;
  const { matches, note } = await fetchMatches(searchInput.value.trim().toLowerCase());
  if (startInputCount !== inputCount) return;
  if (opensFirstMatch) setParameters({ open: matches[0]?.target ?? "" });
  const target = getParameter("open");
  const explanation = await fetchExplanation(target);
  if (startInputCount !== inputCount || target !== getParameter("open")) return;
  updateChildren(getElement("apps"), matches.map(createMatchButton));
  getElement("apps-note").textContent = note;
  markOutdated(false);
  renderInstances(target, explanation);
  const renderHistory = await fetchHistory(explanation ? target : "");
  if (startInputCount === inputCount) renderHistory();
}

/**
 * @param {string} target
 * @param {{delayMs?: number, opensFirstMatch?: boolean}} options
 */
function handleInput(target, { delayMs = 0, opensFirstMatch = false } = {}) {
  inputCount += 1;
  setParameters({ search: searchInput.value, open: target });
  clearTimeout(searchTimer);
  searchTimer = setTimeout(() => refreshApps(opensFirstMatch).catch(renderFailure), delayMs);
}

/** @param {boolean} isOutdated */
function markOutdated(isOutdated) {
  for (const id of ["apps", "app-detail", "history"]) getElement(id).classList.toggle("outdated", isOutdated);
}

/** @param {Error} error */
export function renderFailure(error) {
  markOutdated(true);
  getElement("apps-note").textContent = `Not updated: ${error.message}`;
}

/** @param {string} app */
export function openApp(app) {
  searchInput.value = app;
  handleInput(`app:${app}`);
  searchInput.scrollIntoView({ block: "nearest" });
}

searchInput.value = getParameter("search");
searchInput.addEventListener("input", () => handleInput("", { delayMs: SEARCH_DELAY_MS }));
searchInput.addEventListener("keydown", (event) => {
  if (event.key === "Enter") handleInput("", { opensFirstMatch: true });
});
handleButtonClicks("apps", (target) => handleInput(target === getParameter("open") ? "" : target));
