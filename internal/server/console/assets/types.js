// The answer of GET /status. Package status documents the fields.

/**
 * @typedef {{home: string, is_current: boolean, lag_seconds: number, is_lag_unknown?: boolean, round_trip_seconds: number}} Link
 * @typedef {{count: number | null, oldest_seconds: number | null, is_incomplete?: boolean}} Backlog
 * @typedef {{name: string, links: Link[], in_doubt: Backlog, erasures: Backlog}} Region
 */

/**
 * @typedef {object} ClusterNode
 * @property {string} name
 * @property {string} region
 * @property {string} zone
 * @property {string} state
 * @property {string} [problem]
 * @property {string} release
 * @property {number} uptime_seconds
 * @property {number} connections
 * @property {number} leaders
 * @property {number} disk_available_bytes
 * @property {Record<string, number[]> | null} requests null if the node is unreachable
 * @property {number} errors
 */

/**
 * @typedef {object} Cluster
 * @property {string} collected_by
 * @property {boolean} is_healthy
 * @property {string[]} problems
 * @property {number} purge_deadline_seconds
 * @property {number[]} latency_limits_seconds
 * @property {Region[]} regions
 * @property {ClusterNode[]} nodes
 */

export {};
