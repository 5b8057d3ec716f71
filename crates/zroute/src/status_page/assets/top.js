// The servers and apps with the most changes.

/** @import {ChangeCount, Top} from "./api.js" */
import { fetchJson } from "./api.js";
import { createButton, formatNumber, getElement, renderTable } from "./dom.js";

const SAMPLE_SECONDS = 2;
const MAX_ROWS = 5;

/** Returns after one sample of the agent's changes. */
export async function refreshTop() {
  /** @type {Top} */
  const top = await fetchJson(`v1/top?seconds=${SAMPLE_SECONDS}&limit=${MAX_ROWS}`);
  const totalCount = top.change_count + top.late_change_count;
  /** @type {(id: string, title: string, counts: ChangeCount[]) => void} */
  const renderCounts = (id, title, counts) => {
    const columns = [{ title }, ...["Changes", "Late", "Share"].map((label) => ({ title: label, className: "number" }))];
    const rows = counts.map(({ name, change_count, late_change_count }) => [
      createButton(name, "name", name),
      formatNumber(change_count),
      formatNumber(late_change_count),
      `${formatNumber((100 * (change_count + late_change_count)) / totalCount)}%`,
    ]);
    renderTable(id, columns, rows);
  };
  renderCounts("top-owners", "Owner", top.owners);
  renderCounts("top-apps", "App", top.apps);
  getElement("top-note").textContent = `${totalCount === 0 ? "none " : ""}in the last ${SAMPLE_SECONDS} s`;
}
