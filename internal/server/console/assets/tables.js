/** @import {Cluster, ClusterNode, Link, Region} from "./types.js" */
import { createElement, formatCount, formatDuration, getElement, renderElement } from "./format.js";

/** A zone with more nodes shows them without names. */
const maxNamedNodeCount = 2;
/** The share of the purge deadline from which the nodes log a warning too. */
const purgeWarningShare = 3 / 5;

/** @type {(...children: (Node | string)[]) => HTMLElement} */
export const createCell = (...children) => createElement("td", "", ...children);

/**
 * @param {string} id
 * @param {string[]} headings
 * @param {HTMLElement[][]} rows
 * @param {string} [note] a last row, which says what rows lacks
 * @returns {void}
 */
export function renderRows(id, headings, rows, note = rows.length > 0 ? undefined : "none") {
  const noteCell = Object.assign(createElement("td", "note", note ?? ""), { colSpan: headings.length });
  renderElement(id, [
    createElement("thead", "", createElement("tr", "", ...headings.map((heading) => createElement("th", "", heading)))),
    createElement("tbody", "", ...(note ? [...rows, [noteCell]] : rows).map((cells) => createElement("tr", "", ...cells))),
  ]);
}

/** @type {(node: ClusterNode) => string} */
export const getProcessName = (node) => node.name.split("/")[0];

/**
 * Fills a table that has one row for each region.
 * @param {string} id
 * @param {string[]} headings
 * @param {Region[]} regions
 * @param {(region: Region) => HTMLElement[]} createCells
 * @returns {void}
 */
function renderTable(id, headings, regions, createCells) {
  renderRows(id, headings, regions.map((region) => [createElement("th", "", region.name), ...createCells(region)]));
}

/**
 * @param {ClusterNode} node
 * @returns {string}
 */
function describeNode(node) {
  const summary = `${node.name} is ${node.state}${node.problem ? `: ${node.problem}` : ""}`;
  if (node.state === "unreachable") return summary;
  return [
    summary, `${node.connections} connections`, `leads ${node.leaders} logs`, `${(node.disk_available_bytes / 2 ** 30).toFixed(1)} GiB free`,
    `up ${formatDuration(node.uptime_seconds)}`, node.release,
  ].join(" · ");
}

/**
 * @param {Cluster} cluster
 * @param {string} selectedName the node whose details are shown, or ""
 * @returns {void}
 */
export function renderRegions(cluster, selectedName) {
  /** @type {(node: ClusterNode, isCompact: boolean) => HTMLElement} */
  const createButton = (node, isCompact) => {
    const button = createElement("button", `node ${node.state}${isCompact ? " compact" : ""}`, isCompact ? "" : node.name);
    button.title = button.ariaLabel = describeNode(node);
    button.ariaPressed = String(node.name === selectedName);
    button.id = `node-${node.name}`;
    button.dataset.name = node.name;
    return button;
  };
  renderTable("regions", ["Region", "Zones", "", "", "Serving", "Connections"], cluster.regions, (region) => {
    const nodes = cluster.nodes.filter((node) => node.region === region.name);
    const processes = [...Map.groupBy(nodes, getProcessName).values()];
    /** @type {(node: ClusterNode) => boolean} */
    const isServing = (node) => node.state === "ready" || node.state === "degraded";
    const servingCount = processes.filter((hosted) => hosted.some(isServing) && hosted.every((node) => isServing(node) || node.is_unused)).length;
    // A node that does not answer this one may still serve its own clients.
    const unknownCount = nodes.filter((node) => node.state === "unreachable").length;
    /** @type {(text: string) => string} */
    const formatSum = (text) => (unknownCount === nodes.length ? "unknown" : unknownCount > 0 ? `≥ ${text}` : text);
    const zoneCells = [...new Set(nodes.map((node) => node.zone))].map((zone) => {
      const members = nodes.filter((node) => node.zone === zone);
      const buttons = members.map((node) => createButton(node, members.length > maxNamedNodeCount));
      return createCell(createElement("div", "note", zone), createElement("div", "nodes", ...buttons));
    });
    return [
      ...zoneCells, createElement("td", servingCount < processes.length ? "warning" : "", formatSum(`${servingCount}/${processes.length}`)),
      createCell(formatSum(formatCount(nodes.reduce((sum, node) => sum + node.connections, 0)))),
    ];
  });
  const selected = cluster.nodes.find((node) => node.name === selectedName);
  renderElement("details", selected ? [new Text(describeNode(selected))] : []);
}

/**
 * @param {Link | undefined} link
 * @returns {HTMLElement}
 */
function createLinkCell(link) {
  if (!link) return createCell(createElement("div", "link", "–", createElement("small", "", "no report")));
  const note = createElement("small", "", !link.is_current ? "not current" : link.is_cut ? "cut, relayed" : `⇄ ${formatDuration(link.round_trip_seconds)}`);
  const tone = !link.is_current ? "bad" : link.is_cut ? "warning" : "good";
  return createCell(createElement("div", `link ${tone}`, link.is_lag_unknown ? "unknown" : formatDuration(link.lag_seconds), note));
}

/**
 * @param {Cluster} cluster
 * @returns {void}
 */
export function renderLinks(cluster) {
  const homes = [...cluster.regions.map((region) => region.name), "world"];
  renderTable("links", ["At ↓ from →", ...homes], cluster.regions,
    (region) => homes.map((home) => createLinkCell(region.links.find((link) => link.home === home))));
}

/**
 * @param {Cluster} cluster
 * @returns {void}
 */
export function renderBacklogs(cluster) {
  /** @type {(region: Region, kind: "in_doubt" | "erasures", tone: string) => HTMLElement[]} */
  const createBacklogCells = (region, kind, tone) => {
    const { count, oldest_seconds, is_incomplete } = region[kind];
    if (region.links.length === 0) return [createElement("td", "note", "no report"), createCell("–")];
    if (count === null) return [createElement("td", "warning", "unknown"), createCell("–")];
    if (count === 0) return [createCell("0"), createCell("–")];
    return [formatCount(count), formatDuration(oldest_seconds ?? 0)].map((text) => createElement("td", tone, is_incomplete ? `≥ ${text}` : text));
  };
  renderTable("in-doubt", ["Region", "Transactions", "Oldest"], cluster.regions, (region) => createBacklogCells(region, "in_doubt", "bad"));
  getElement("deadline").textContent = `the purge deadline is ${formatDuration(cluster.purge_deadline_seconds)}`;
  renderTable("erasures", ["Region", "Unpurged", "Oldest", "Share of the deadline"], cluster.regions, (region) => {
    if (region.erasures.oldest_seconds === null) return [...createBacklogCells(region, "erasures", ""), createCell("–")];
    const share = region.erasures.oldest_seconds / cluster.purge_deadline_seconds;
    const tone = share > 1 ? "bad" : share >= purgeWarningShare ? "warning" : "good";
    const bar = createElement("div", tone);
    bar.style.width = `${100 * Math.min(share, 1)}%`;
    return [...createBacklogCells(region, "erasures", tone), createCell(createElement("div", "meter", bar))];
  });
}
