// The answer of GET /status. Package status documents the fields.

/**
 * @typedef {{home: string, is_current: boolean, lag_seconds: number, is_lag_unknown?: boolean, round_trip_seconds: number, is_cut?: boolean}} Link
 * @typedef {{count: number | null, oldest_seconds: number | null, is_incomplete?: boolean}} Backlog
 * @typedef {{calls: number, seconds: number, retries: number, errors: number}} Load
 * @typedef {{text: string, total: Load, per_second: Load, max_seconds: number}} TopStatement
 * @typedef {{name: string, conflicts: number, conflicts_per_second: number}} TopTable
 * @typedef {{name: string, links: Link[], in_doubt: Backlog, erasures: Backlog, top_statements?: TopStatement[], contended_tables?: TopTable[]}} Region
 */

/**
 * @typedef {object} ClusterNode
 * @property {string} name
 * @property {string} region
 * @property {string} zone
 * @property {boolean} [is_unused]
 * @property {string} state
 * @property {string} [problem]
 * @property {string} release
 * @property {number} uptime_seconds
 * @property {number} connections
 * @property {number} leaders
 * @property {number} disk_available_bytes
 * @property {Record<string, number[]> | null} requests null if the node is unreachable
 * @property {number} errors
 * @property {Record<string, number>} [errors_by_sqlstate]
 */

/**
 * @typedef {object} Cluster
 * @property {string} collected_by
 * @property {boolean} is_healthy
 * @property {string[]} problems
 * @property {string[]} warnings
 * @property {number} purge_deadline_seconds
 * @property {number[]} latency_limits_seconds
 * @property {Region[]} regions
 * @property {ClusterNode[]} nodes
 */

export {};
