// One row per region: its counts, then its link to every other region.

/** @import {Region, RegionLink} from "./api.js" */
import { createButton, createElement, formatNumber, getElement, updateChildren } from "./dom.js";

/** With more regions than this, a cell is too narrow for its number, which is then only in its tooltip. */
const MAX_LABELLED_REGIONS = 10;
/** The legend in index.html shows the same limits. */
const RTT_LIMITS_MS = [50, 100, 200];

/**
 * @param {Region} source
 * @param {Region} destination
 * @param {RegionLink | undefined} link
 * @returns {{className: string, label: string, description: string}}
 */
function describeLink(source, destination, link) {
  if (source === destination) return { className: "inactive", label: "", description: "same region" };
  if (source.alive_count === 0 || destination.alive_count === 0) {
    return { className: "inactive", label: "", description: "no live server" };
  }
  if (!link) return { className: "unlinked", label: "×", description: "no direct link" };
  const level = RTT_LIMITS_MS.filter((limit) => (link.rtt_ms ?? 0) >= limit).length;
  const label = link.rtt_ms === null ? "? ms" : `${Math.round(link.rtt_ms)} ms`;
  return link.link_count === 1
    ? { className: `rtt-${level} single`, label, description: `${label}, 1 link` }
    : { className: `rtt-${level}`, label, description: `${label}, ${link.link_count} links` };
}

/**
 * @param {Region} region
 * @param {Region[]} regions
 * @returns {HTMLElement}
 */
function createRegionRow(region, regions) {
  const links = new Map(region.links.map((link) => [link.region, link]));
  const linkCells = regions.map((destination) => {
    const { className, label, description } = describeLink(region, destination, links.get(destination.region));
    const showLabel = regions.length <= MAX_LABELLED_REGIONS || className === "unlinked";
    const cell = createElement("td", `link ${className}`, showLabel ? label : "");
    return Object.assign(cell, { title: `${region.region} to ${destination.region}: ${description}` });
  });
  const button = createButton(region.region, region.alive_count === 0 ? "name bad" : "name", region.region);
  button.title = `List the servers in ${region.region}`;
  return createElement(
    "tr",
    "",
    createElement("th", "", button),
    createElement("td", "number", formatNumber(region.alive_count)),
    createElement("td", region.dead_count > 0 ? "number bad" : "number note", formatNumber(region.dead_count)),
    createElement("td", "number", formatNumber(region.row_count)),
    ...linkCells,
  );
}

/** @param {Region[]} regions */
export function renderRegions(regions) {
  const header = createElement(
    "tr",
    "",
    createElement("th", "", "Region"),
    ...["Alive", "Dead", "Instances"].map((title) => createElement("th", "number", title)),
    ...regions.map((region) => createElement("th", "link", createElement("span", "", region.region))),
  );
  const rows = regions.map((region) => createRegionRow(region, regions));
  const table = getElement("regions");
  table.classList.toggle("dense", regions.length > MAX_LABELLED_REGIONS);
  updateChildren(table, [createElement("thead", "", header), createElement("tbody", "", ...rows)]);
}
