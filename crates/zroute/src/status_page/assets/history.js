// The latest changes of the selected app or instance, or else of the whole fleet.

/** @import {HistoryChange, HistoryRow} from "./api.js" */
import { fetchJsonLines } from "./api.js";
import { createButton, formatTime, getElement, renderTable } from "./dom.js";

const MAX_CHANGES = 15;
const COLUMNS = [
  { title: "Instance" },
  { title: "App", className: "labelled" },
  { title: "Owner", className: "labelled" },
  { title: "Actor", className: "labelled" },
  { title: "Time", className: "unbroken labelled" },
  { title: "Change", className: "long" },
];

/** @type {(value: unknown) => string} */
const formatValue = (value) => (typeof value === "string" ? value : JSON.stringify(value ?? null));

/** @type {(before: HistoryRow | null, after: HistoryRow | null) => string} */
function describeChange(before, after) {
  if (!before) return `created, ${after?.state} at ${after?.address}`;
  if (!after) return `deleted, was ${before.state} at ${before.address}`;
  const differences = Object.keys({ ...before, ...after })
    .filter((field) => field !== "version" && formatValue(before[field]) !== formatValue(after[field]))
    .map((field) => `${field} ${formatValue(before[field])} → ${formatValue(after[field])}`);
  return differences.join(", ") || "no field changed";
}

/** @type {(line: HistoryChange | {gap: true}) => (Node | string)[]} */
function createCells(line) {
  if ("gap" in line) return ["(gap)", "–", "–", "–", "–", "This agent may lack changes here."];
  const { id, node, actor, time, before, after, verdict } = line;
  const app = (after ?? before)?.app ?? "";
  const change = describeChange(before, after) + (verdict ? ` (${verdict})` : "");
  return [id, createButton(app, "name", app), node, actor ?? "–", formatTime(Date.parse(time)), change];
}

/**
 * Returns a function that shows the changes.
 * @param {string} target `app:NAME`, `instance:ID`, or empty.
 * @returns {Promise<() => void>}
 */
export async function fetchHistory(target) {
  const [kind, name = ""] = target.split(":");
  const query = new URLSearchParams({ [kind === "app" ? "app" : "id"]: name, limit: String(MAX_CHANGES) });
  const lines = await fetchJsonLines(`v1/history?${query}`);
  return () => {
    renderTable("history", COLUMNS, lines.toReversed().map(createCells));
    const subject = name ? `of ${kind} ${name}` : "of all apps";
    getElement("history-note").textContent = `${subject}, ${lines.length > 0 ? "newest first" : "none recorded"}`;
  };
}
