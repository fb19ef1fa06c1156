/** @import {ClusterNode} from "./types.js" */

/**
 * The rates of one region or of the cluster, per second. The arrays are latency histograms of the requests that
 * succeeded, and transactions counts those that committed. isPartial is set if the rates of a node are missing.
 * @typedef {{reads: number[], writes: number[], transactions: number, errors: number, errorsByCode: Map<string, number>, isPartial: boolean}} Rates
 * @typedef {{time: number, byRegion: Map<string, Rates>}} Sample The key "" is the whole cluster.
 */

export const historyMilliseconds = 300_000;

/** History turns the nodes' cumulative counters into rates, from when the page was opened. */
export class History {
  /** @type {Sample[]} */
  samples = [];
  /** @type {Map<string, ClusterNode>} */
  #previousNodes = new Map();

  /**
   * @param {ClusterNode[]} nodes empty after a failed poll, which leaves a gap
   * @param {number} time in milliseconds
   * @returns {void}
   */
  addSample(nodes, time) {
    /** @type {Map<string, Rates>} */
    const byRegion = new Map();
    /** @type {Set<string>} */
    const partialKeys = new Set();
    for (const node of nodes) {
      const previous = this.#previousNodes.get(node.name);
      // A node that has restarted counts from 0 again, and an unreachable one has no counts.
      if (!node.requests || !previous?.requests || node.uptime_seconds <= previous.uptime_seconds) {
        partialKeys.add(node.region).add("");
        continue;
      }
      const [after, before, seconds] = [node.requests, previous.requests, node.uptime_seconds - previous.uptime_seconds];
      /** @type {(histogram: number[], className: string) => void} */
      const addRates = (histogram, className) => after[className]?.forEach((count, bucket) => {
        histogram[bucket] = (histogram[bucket] ?? 0) + Math.max(count - before[className][bucket], 0) / seconds;
      });
      for (const key of [node.region, ""]) {
        const rates = byRegion.get(key) ?? { reads: [], writes: [], transactions: 0, errors: 0, errorsByCode: new Map(), isPartial: false };
        addRates(rates.reads, "read");
        addRates(rates.reads, "interactive");
        addRates(rates.writes, "write");
        addRates(rates.writes, "commit");
        rates.errors += Math.max(node.errors - previous.errors, 0) / seconds;
        for (const [code, count] of Object.entries(node.errors_by_sqlstate ?? {})) {
          rates.errorsByCode.set(code, (rates.errorsByCode.get(code) ?? 0) + Math.max(count - (previous.errors_by_sqlstate?.[code] ?? 0), 0) / seconds);
        }
        /** @type {number[]} */
        const commits = [];
        for (const className of ["read", "write", "commit", "read_only_commit"]) addRates(commits, className);
        rates.transactions += sumBuckets(commits);
        byRegion.set(key, rates);
      }
    }
    for (const [key, rates] of byRegion) rates.isPartial = partialKeys.has(key);
    this.#previousNodes = new Map(nodes.map((node) => [node.name, node]));
    this.samples = [...this.samples.filter((sample) => time - sample.time < historyMilliseconds), { time, byRegion }];
  }
}

/** @type {(histogram: number[]) => number} */
export const sumBuckets = (histogram) => histogram.reduce((sum, count) => sum + count, 0);

/**
 * Interpolates a quantile within its bucket, as Prometheus does. It returns NaN for an empty histogram.
 * @param {number[]} histogram
 * @param {number[]} limits the upper limit of each bucket but the last
 * @param {number} fraction
 * @returns {number}
 */
export function estimateQuantile(histogram, limits, fraction) {
  let rank = fraction * sumBuckets(histogram);
  for (const [bucket, count] of histogram.entries()) {
    if (count > 0 && rank <= count) {
      const lower = limits[bucket - 1] ?? 0;
      return lower + ((limits[bucket] ?? lower) - lower) * rank / count;
    }
    rank -= count;
  }
  return NaN;
}
