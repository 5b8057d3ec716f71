// The server list. Only one page is in the document, so its size does not depend on the fleet's.

/** @import {Member} from "./api.js" */
import { createElement, formatNumber, formatTime, getElement, getInput, renderTable } from "./dom.js";
import { getParameter, setParameters } from "./location.js";

const PAGE_SIZE = 12;
const COLUMNS = [
  { title: "Server" },
  { title: "Status", className: "status" },
  { title: "Region", className: "labelled" },
  { title: "Address", className: "address labelled" },
  { title: "Instances", className: "number labelled" },
  { title: "Links", className: "number labelled" },
];
/** `dead_seconds` is a whole number, so two computed times of one death differ by up to this much. */
const DEATH_TIME_ERROR_MS = 2000;

const collator = new Intl.Collator("en", { numeric: true });
const filterInput = getInput("server-filter");
/** @type {Member[]} */
let members = [];
let pageIndex = 0;
/** @type {Map<string, number>} */
let deathTimesMs = new Map();

/** @type {(member: Member) => string} */
const describeStatus = (member) =>
  member.status === "dead" || member.routable ? member.status : `alive, ${member.verdict.replace("_", " ")}`;

/** @type {(member: Member) => number} 0 for dead, 1 for alive but unroutable, 2 for routable. */
const getHealthRank = (member) => (member.status === "dead" ? 0 : member.routable ? 2 : 1);

/** @param {Member[]} newMembers */
export function setMembers(newMembers) {
  members = newMembers.toSorted((a, b) => getHealthRank(a) - getHealthRank(b) || collator.compare(a.node, b.node));
  const previousTimesMs = deathTimesMs;
  deathTimesMs = new Map();
  for (const { node, dead_seconds } of members) {
    if (dead_seconds === null) continue;
    const [timeMs, previousTimeMs] = [Date.now() - dead_seconds * 1000, previousTimesMs.get(node) ?? 0];
    deathTimesMs.set(node, Math.abs(timeMs - previousTimeMs) < DEATH_TIME_ERROR_MS ? previousTimeMs : timeMs);
  }
  renderPage();
}

/** @type {(member: Member, term: string) => boolean} `region:NAME` and `server:NAME` match a whole name. */
function matchesTerm(member, term) {
  if (/^(region|server):/.test(term)) return term === `region:${member.region}` || term === `server:${member.node}`;
  return `${member.node} ${member.region} ${member.address} ${describeStatus(member)}`.includes(term);
}

/** @type {(member: Member) => HTMLElement} */
function createStatusCell(member) {
  const cell = createElement("div", ["bad", "warning", "good"][getHealthRank(member)], describeStatus(member));
  const timeMs = deathTimesMs.get(member.node);
  if (timeMs !== undefined) cell.append(createElement("div", "note", `since ${formatTime(timeMs)}`));
  return cell;
}

/** @param {string} text */
export function setServerFilter(text) {
  filterInput.value = text;
  setParameters({ servers: text });
  pageIndex = 0;
  renderPage();
}

function renderPage() {
  const terms = filterInput.value.toLowerCase().split(/\s+/);
  const matches = members.filter((member) => terms.every((term) => matchesTerm(member, term)));
  pageIndex = Math.max(0, Math.min(pageIndex, Math.ceil(matches.length / PAGE_SIZE) - 1));
  const start = pageIndex * PAGE_SIZE;
  const end = Math.min(start + PAGE_SIZE, matches.length);
  const rows = matches.slice(start, end).map((member) => [
    member.node,
    createStatusCell(member),
    member.region,
    member.address,
    formatNumber(member.row_count),
    formatNumber(member.link_count),
  ]);
  renderTable("servers", COLUMNS, rows);
  const range = `${formatNumber(start + 1)} to ${formatNumber(end)} of ${formatNumber(matches.length)}, dead first`;
  getElement("servers-note").textContent = matches.length > 0 ? range : "No server matches.";
  getElement("previous-page").toggleAttribute("disabled", start === 0);
  getElement("next-page").toggleAttribute("disabled", end === matches.length);
}

filterInput.value = getParameter("servers");
filterInput.addEventListener("input", () => setServerFilter(filterInput.value));
for (const [id, step] of Object.entries({ "previous-page": -1, "next-page": 1 })) {
  getElement(id).addEventListener("click", () => {
    pageIndex += step;
    renderPage();
  });
}
