/** @import {Cluster} from "./types.js" */
/** @import {Rates} from "./history.js" */
import { createElement, formatCount, formatDuration, getElement } from "./format.js";
import { History, estimateQuantile, sumBuckets } from "./history.js";
import { renderPlot } from "./plot.js";
import { renderBacklogs, renderLinks, renderRegions } from "./tables.js";

const pollMilliseconds = 1500;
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
}

/**
 * @param {string} summary
 * @param {string[]} problems
 * @returns {void}
 */
function renderHealth(summary, problems) {
  getElement("health").className = `badge ${problems.length > 0 ? "bad" : "good"}`;
  getElement("health").textContent = summary;
  getElement("problems").replaceChildren(...problems.map((problem) => createElement("li", "", problem)));
}

/**
 * @param {Cluster} cluster
 * @returns {void}
 */
function renderCluster(cluster) {
  renderHealth(cluster.is_healthy ? "Healthy" : "Not healthy", cluster.problems);
  getElement("source").textContent = `${cluster.nodes.length} nodes, as seen from ${cluster.collected_by} at ${new Date().toLocaleTimeString()}`;
  regionSelect.append(...cluster.regions.slice(regionSelect.length - 1).map((region) => new Option(region.name)));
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
  let isStale = false;
  try {
    newest = await fetchCluster();
    history.addSample(newest.nodes, performance.now());
    renderCluster(newest);
  } catch (error) {
    isStale = true;
    history.addSample([], performance.now());
    renderHealth("Disconnected", [`This node does not answer (${error}). Any other node serves the console too.`]);
  }
  document.querySelector("main")?.classList.toggle("stale", isStale);
  setTimeout(pollCluster, pollMilliseconds);
}

regionSelect.addEventListener("change", () => newest && renderPlots(newest));
// A poll replaces the buttons, and one between the press and the release prevents the click. A keyboard gives only the click.
for (const eventType of ["pointerdown", "click"]) {
  getElement("regions").addEventListener(eventType, (event) => {
    const { name } = /** @type {HTMLElement} */ (event.target).dataset;
    if (!newest || !name || name === selectedName) return;
    selectedName = name;
    renderRegions(newest, selectedName);
  });
}
pollCluster();
