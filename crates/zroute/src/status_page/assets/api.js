// Requests to the agent that served the page, and the parts of its responses that the page reads.

/**
 * @typedef {{node: string, region: string, ready: boolean, fresh: boolean, drained: boolean, row_count: number,
 *   alive_count: number, dead_count: number, link_count: number, change_count: number, quarantine_count: number,
 *   warnings: string[], agent_version: string, uptime_seconds: number}} Status
 * @typedef {{node: string, region: string, address: string, status: string, routable: boolean, verdict: string,
 *   row_count: number, link_count: number, dead_seconds: number | null}} Member
 * @typedef {{region: string, link_count: number, rtt_ms: number | null}} RegionLink
 * @typedef {{region: string, alive_count: number, dead_count: number, row_count: number, links: RegionLink[]}} Region
 * @typedef {{time: string, count: number, source: string, reason: string, detail: string,
 *   sample: string}} QuarantineEntry
 * @typedef {{app: string, instance_count: number, routable_count: number}} AppSummary
 * @typedef {{apps: AppSummary[], truncated: boolean, missing_owners: Record<string, string>}} Apps
 * @typedef {{node: string, routable: boolean, verdict: string, reason: string, warning?: string,
 *   row: {id: string, app: string, address: string, state: string} | null}} ExplainedInstance
 * @typedef {{instances: ExplainedInstance[], instance_count: number, routable_count: number,
 *   quarantine: QuarantineEntry[], history: HistoryChange[]}} Explanation
 * @typedef {{app: string, state: string, address: string, [field: string]: unknown}} HistoryRow
 * @typedef {{time: string, node: string, id: string, actor: string | null, before: HistoryRow | null,
 *   after: HistoryRow | null, verdict?: string}} HistoryChange
 * @typedef {{name: string, change_count: number, late_change_count: number}} ChangeCount
 * @typedef {{change_count: number, late_change_count: number, owners: ChangeCount[], apps: ChangeCount[]}} Top
 */

const REQUEST_TIMEOUT_MS = 10_000;
const TOKEN_KEY = "zroute-token";

/** A response with an error status. */
export class ApiError extends Error {
  /**
   * @param {number} status
   * @param {string} message
   */
  constructor(status, message) {
    super(message);
    this.status = status;
  }
}

/**
 * Keeps the bearer token until the tab closes.
 * @param {string} token
 */
export function storeToken(token) {
  sessionStorage.setItem(TOKEN_KEY, token);
}

/** @returns {boolean} */
export function hasToken() {
  return sessionStorage.getItem(TOKEN_KEY) !== null;
}

/**
 * @param {string} path Relative to the page, so that a reverse proxy may serve it under a prefix.
 * @returns {Promise<Response>}
 */
async function fetchResponse(path) {
  const headers = new Headers(hasToken() ? { Authorization: `Bearer ${sessionStorage.getItem(TOKEN_KEY)}` } : {});
  const response = await fetch(path, { headers, cache: "no-store", signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS) });
  if (!response.ok) throw new ApiError(response.status, (await response.json()).error.message);
  return response;
}

/** @type {(path: string) => Promise<any>} */
export const fetchJson = async (path) => (await fetchResponse(path)).json();

/** @type {(path: string) => Promise<any[]>} */
export async function fetchJsonLines(path) {
  const text = await (await fetchResponse(path)).text();
  return text.split("\n").filter(Boolean).map((line) => JSON.parse(line));
}
