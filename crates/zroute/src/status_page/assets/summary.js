// The header, the counts, the change rate and the quarantine.

/** @import {QuarantineEntry, Status} from "./api.js" */
import { createElement, formatDuration, formatNumber, formatTime, getElement, renderTable, updateChildren } from "./dom.js";

const MAX_RATE_SAMPLES = 60;
const MAX_QUARANTINE_ROWS = 20;

/** @type {number[]} */
const rates = [];
/** @type {{timeMs: number, status: Status} | undefined} */
let previousSample;

/**
 * @param {string} text
 * @param {string} severity
 * @param {string[]} alerts
 */
export function renderState(text, severity, alerts) {
  Object.assign(getElement("state"), { textContent: text, className: `badge ${severity}` });
  const className = severity === "bad" ? "alert bad" : "alert warning";
  updateChildren(getElement("alerts"), alerts.map((alert) => createElement("p", className, alert)));
}

/** @param {Status} status */
export function renderStatus(status) {
  document.title = `${status.node} · zroute`;
  getElement("node").textContent = `${status.node} in ${status.region}`;
  getElement("agent").textContent = `agent ${status.agent_version}, up ${formatDuration(status.uptime_seconds)}`;
  if (!status.ready) {
    renderState("not ready", "bad", ["The agent is joining the fleet or fetching its table.", ...status.warnings]);
  } else if (status.link_count === 0 && status.alive_count + status.dead_count > 1) {
    const effect = status.fresh ? "it learns of no change on other servers" : "lookups return an error";
    renderState("isolated", "bad", [`The agent hears no peer, so ${effect}.`, ...status.warnings]);
  } else if (!status.fresh) {
    renderState("stale", "bad", ["The agent is not up to date, so lookups return an error.", ...status.warnings]);
  } else {
    renderState(status.drained ? "drained" : "ready", status.drained ? "warning" : "good", status.warnings);
  }
  renderCount("alive-count", status.alive_count, "");
  renderCount("dead-count", status.dead_count, "bad");
  renderCount("row-count", status.row_count, "");
  renderRate(status);
}

/**
 * @param {string} id
 * @param {number} count
 * @param {string} nonzeroClassName
 */
export function renderCount(id, count, nonzeroClassName) {
  Object.assign(getElement(id), { textContent: formatNumber(count), className: count > 0 ? nonzeroClassName : "" });
}

/** @param {Status} status */
function renderRate(status) {
  const [previous, timeMs] = [previousSample, performance.now()];
  previousSample = { timeMs, status };
  // The counter starts from zero when the agent restarts.
  if (!previous || status.change_count < previous.status.change_count) return;
  const rate = ((status.change_count - previous.status.change_count) * 1000) / (timeMs - previous.timeMs);
  if (rates.push(rate) > MAX_RATE_SAMPLES) rates.shift();
  const maxRate = Math.max(1, ...rates);
  /** @type {(index: number) => number} */
  const getX = (index) => (100 * (index + MAX_RATE_SAMPLES - rates.length)) / (MAX_RATE_SAMPLES - 1);
  const points = rates.map((value, index) => `${getX(index)},${29 - (27 * value) / maxRate}`).join(" ");
  getElement("change-rate").textContent = formatNumber(rate);
  getElement("rate-line").setAttribute("points", points);
  getElement("rate-area").setAttribute("points", `${getX(0)},30 ${points} 100,30`);
}

/** @param {QuarantineEntry[]} entries */
export function renderQuarantine(entries) {
  const columns = [
    { title: "Reason", className: "unbroken" },
    { title: "Source", className: "labelled" },
    { title: "Count", className: "number labelled" },
    { title: "Last seen", className: "unbroken labelled" },
    { title: "Detail and sample", className: "long" },
  ];
  const shown = entries.slice(0, MAX_QUARANTINE_ROWS);
  const rows = shown.map(({ reason, source, count, time, detail, sample }) => [
    reason,
    source,
    formatNumber(count),
    formatTime(Date.parse(time)),
    createElement("div", "", createElement("div", "", detail), createElement("code", "note", sample)),
  ]);
  renderCount("quarantine-count", entries.length, "warning");
  renderTable("quarantine", columns, rows);
  let note = entries.length === 0 ? "This agent has rejected no update." : "updates that this agent rejected";
  if (shown.length < entries.length) note = `latest ${shown.length} of ${entries.length}; zroute quarantine lists all`;
  getElement("quarantine-note").textContent = note;
}
