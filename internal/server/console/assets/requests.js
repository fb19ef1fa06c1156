/** @import {Cluster, ClusterNode, Load} from "./types.js" */
/** @import {Rates} from "./history.js" */
import { createElement, formatCount, formatDuration } from "./format.js";
import { createCell, getProcessName, renderRows } from "./tables.js";

const maxRowCount = 16;
/** The statements with the highest mean take the last rows, as in the list of one region. */
const slowestRowCount = 4;
const maxSilentNameCount = 3;
/** A SQLSTATE gets a warning if it ends this share of a region's transactions, and at least minErrorRate a second. */
const [minErrorShare, minErrorRate] = [0.2, 2];

/** @type {Record<string, string>} */
const errorNames = {
  "23505": "unique violation", "40001": "serialization failure", "40003": "outcome unknown", "40P01": "deadlock", "42501": "residency or privilege",
  "53000": "overloaded", "55P03": "row or lock not available", "55R01": "home unreachable", "57014": "canceled or timed out", "0A000": "not supported",
};

/** @type {(code: string) => string} */
const describeCode = (code) => (code in errorNames ? `${code} (${errorNames[code]})` : code);

/** @type {(total: Load) => number} */
const getMeanSeconds = (total) => total.seconds / Math.max(total.calls, 1);

/** @type {(rate: number, total: number, tone: string) => HTMLElement} */
const createRateCell = (rate, total, tone) => createElement("td", rate > 0 ? tone : "", formatCount(rate), createElement("span", "note", ` (${formatCount(total)})`));

/**
 * @param {ClusterNode[]} nodes
 * @returns {string | undefined} what the tables lack, if one of nodes has not answered
 */
function describeSilentNodes(nodes) {
  const silent = nodes.filter((node) => node.state === "unreachable");
  if (silent.length === 0) return undefined;
  if (silent.length === nodes.length) return "unknown: no node answers";
  const names = [...new Set(silent.map(getProcessName))];
  const rest = names.length > maxSilentNameCount ? ` and ${names.length - maxSilentNameCount} more` : "";
  return `incomplete: no answer from ${names.slice(0, maxSilentNameCount).join(", ")}${rest}`;
}

/**
 * Renders the statements, the contended tables and the errors.
 * @param {Cluster} cluster
 * @param {string} regionName "" for all regions
 * @param {Rates | undefined} rates the newest ones of that region
 * @returns {void}
 */
export function renderRequests(cluster, regionName, rates) {
  const regions = cluster.regions.filter((region) => !regionName || region.name === regionName);
  const nodes = cluster.nodes.filter((node) => !regionName || node.region === regionName);
  const note = describeSilentNodes(nodes);
  const statements = regions.flatMap((region) => (region.top_statements ?? []).map((statement) => ({ region: region.name, ...statement })))
    .sort((a, b) => b.per_second.seconds - a.per_second.seconds || b.total.seconds - a.total.seconds);
  statements.push(...statements.splice(maxRowCount - slowestRowCount).sort((a, b) => getMeanSeconds(b.total) - getMeanSeconds(a.total)));
  renderRows("statements", ["Statement", "Region", "Calls/s (total)", "Mean", "Max since start", "Retries/s (total)", "Errors/s (total)"],
    statements.slice(0, maxRowCount).map(({ region, text, per_second: rate, total, max_seconds }) => [
      createCell(createElement("code", "", text)), createCell(region), createRateCell(rate.calls, total.calls, ""),
      createCell(formatDuration(rate.calls > 0 ? rate.seconds / rate.calls : getMeanSeconds(total))), createCell(formatDuration(max_seconds)),
      createRateCell(rate.retries, total.retries, "warning"), createRateCell(rate.errors, total.errors, "bad"),
    ]), note);
  const tables = regions.flatMap((region) => (region.contended_tables ?? []).map((table) => ({ region: region.name, ...table })))
    .sort((a, b) => b.conflicts_per_second - a.conflicts_per_second || b.conflicts - a.conflicts);
  renderRows("contention", ["Table", "Region", "Conflicts/s (total)"], tables.slice(0, maxRowCount).map((table) =>
    [createCell(table.name), createCell(table.region), createRateCell(table.conflicts_per_second, table.conflicts, "warning")]), note);
  const counts = nodes.flatMap((node) => Object.entries(node.errors_by_sqlstate ?? {}));
  const errors = [...Map.groupBy(counts, ([code]) => code)]
    .map(([code, entries]) => ({ code, rate: rates?.errorsByCode.get(code) ?? 0, total: entries.reduce((sum, [, count]) => sum + count, 0) }))
    .sort((a, b) => b.rate - a.rate || b.total - a.total);
  renderRows("errors", ["SQLSTATE", "Errors/s (total)"], errors.slice(0, maxRowCount).map(({ code, rate, total }) =>
    [createCell(describeCode(code)), createRateCell(rate, total, "bad")]), note);
}

/**
 * @param {Map<string, Rates>} byRegion
 * @returns {string[]}
 */
export function listErrorWarnings(byRegion) {
  return [...byRegion].filter(([region]) => region).flatMap(([region, rates]) => [...rates.errorsByCode]
    .map(([code, rate]) => ({ code, rate, share: rate / (rates.transactions + rates.errors) }))
    .filter(({ rate, share }) => rate >= minErrorRate && share >= minErrorShare)
    .map(({ code, share }) => `${region}: ${Math.round(100 * share)}% of the transactions fail with ${describeCode(code)}`));
}
