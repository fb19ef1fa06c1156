/** @import {Cluster} from "./types.js" */
/** @import {Rates} from "./history.js" */
import { createElement, formatCount, formatDuration, getElement, renderElement } from "./format.js";
import { History, estimateQuantile, sumBuckets } from "./history.js";
import { renderPlot } from "./plot.js";
import { listErrorWarnings, renderRequests } from "./requests.js";
import { getProcessName, renderBacklogs, renderLinks, renderRegions } from "./tables.js";

const pollMilliseconds = 1500;
/** A node answers within 2 s even if others do not. A later answer is still shown, until the timeout. */
const overdueMilliseconds = 3000;
const timeoutMilliseconds = 10_000;

const history = new History();
const regionSelect = /** @type {HTMLSelectElement} */ (getElement("region"));
/** @type {Cluster | undefined} */
let newest;
let selectedName = "";

/**
 * @param {Cluster} cluster
 * @returns {void}
 */
function renderPlots(cluster) {
  const times = history.samples.map((sample) => sample.time);
  const ratesList = history.samples.map((sample) => sample.byRegion.get(regionSelect.value));
  const isPartial = ratesList.map((rates) => rates?.isPartial ?? false);
  /** @type {(name: string, measure: (rates: Rates) => number) => import("./plot.js").Series} */
  const createSeries = (name, measure) => ({ name, values: ratesList.map((rates) => (rates ? measure(rates) : NaN)) });
  renderPlot(getElement("throughput"), times, isPartial, [
    createSeries("reads", (rates) => sumBuckets(rates.reads)),
    createSeries("writes", (rates) => sumBuckets(rates.writes)),
    createSeries("errors", (rates) => rates.errors),
  ], formatCount);
  for (const [id, kind] of /** @type {const} */ ([["read-latency", "reads"], ["write-latency", "writes"]])) {
    renderPlot(getElement(id), times, isPartial, [50, 99].map((percent) =>
      createSeries(`p${percent}`, (rates) => estimateQuantile(rates[kind], cluster.latency_limits_seconds, percent / 100))), formatDuration);
  }
  renderRequests(cluster, regionSelect.value, ratesList.at(-1));
}

/**
 * @param {string} summary
 * @param {string[]} problems
 * @param {string[]} warnings
 * @returns {void}
 */
function renderHealth(summary, problems, warnings) {
  // A selection keeps a list as it is, which would contradict a new summary.
  const selected = getSelection()?.anchorNode ?? null;
  if (getElement("health").textContent !== summary && ["problems", "warnings"].some((id) => getElement(id).contains(selected))) getSelection()?.empty();
  getElement("health").className = `badge ${problems.length > 0 ? "bad" : warnings.length > 0 ? "warning" : "good"}`;
  getElement("health").textContent = summary;
  renderElement("problems", problems.map((problem) => createElement("li", "", problem)));
  renderElement("warnings", warnings.map((warning) => createElement("li", "", warning)));
  document.querySelector("main")?.classList.toggle("stale", summary === "Disconnected");
}

/** @type {(reason: unknown) => void} */
const renderDisconnection = (reason) => renderHealth("Disconnected", [`This node does not answer (${reason}). Any other node serves the console too.`], []);

/**
 * @param {Cluster} cluster
 * @returns {void}
 */
function renderCluster(cluster) {
  const warnings = [...cluster.warnings, ...listErrorWarnings(history.samples.at(-1)?.byRegion ?? new Map())];
  renderHealth(!cluster.is_healthy ? "Not healthy" : warnings.length > 0 ? "Warning" : "Healthy", cluster.problems, warnings);
  getElement("source").textContent = `${new Set(cluster.nodes.map(getProcessName)).size} nodes, as seen from ${cluster.collected_by} at ${new Date().toLocaleTimeString()}`;
  regionSelect.append(...cluster.regions.slice(regionSelect.length - 1).map((region) => new Option(region.name, region.name, false, location.hash === `#${region.name}`)));
  renderPlots(cluster);
  renderRegions(cluster, selectedName);
  renderLinks(cluster);
  renderBacklogs(cluster);
}

/** @returns {Promise<Cluster>} */
async function fetchCluster() {
  // fetch refuses a URL with credentials, which the page's own may have. The browser sends them anyway.
  const response = await fetch(new URL("status", location.origin + location.pathname), { signal: AbortSignal.timeout(timeoutMilliseconds) });
  if (!response.ok) throw new Error(`HTTP status ${response.status}`);
  return response.json();
}

/** @returns {Promise<void>} */
async function pollCluster() {
  const overdueTimer = setTimeout(renderDisconnection, overdueMilliseconds, `no response in ${overdueMilliseconds / 1000} s`);
  try {
    newest = await fetchCluster();
    history.addSample(newest.nodes, performance.now());
    renderCluster(newest);
  } catch (error) {
    history.addSample([], performance.now());
    renderDisconnection(error);
  }
  clearTimeout(overdueTimer);
  setTimeout(pollCluster, pollMilliseconds);
}

regionSelect.addEventListener("change", () => {
  location.replace(`#${regionSelect.value}`);
  if (newest) renderPlots(newest);
});
addEventListener("hashchange", () => {
  regionSelect.selectedIndex = Math.max([...regionSelect.options].findIndex((option) => location.hash === `#${option.value}`), 0);
  if (newest) renderPlots(newest);
});
// A poll between the press and the release may move the button, which prevents the click. A keyboard gives only the click.
for (const eventType of ["pointerdown", "click"]) {
  getElement("regions").addEventListener(eventType, (event) => {
    const { name } = /** @type {HTMLElement} */ (event.target).dataset;
    if (!newest || !name || name === selectedName) return;
    selectedName = name;
    renderRegions(newest, selectedName);
  });
}
pollCluster();
