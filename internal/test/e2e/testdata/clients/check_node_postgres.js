// @ts-check
// Uses node-postgres as an application does. The PG* environment variables name the gateway.
import assert from "node:assert/strict";
import { Readable } from "node:stream";
import { text as readText } from "node:stream/consumers";
import { pipeline } from "node:stream/promises";
import pg from "pg";
import copyStreams from "pg-copy-streams";
import Cursor from "pg-cursor";

/** @type {[string, string, string, string][]} */
const accountRows = Array.from({ length: 250 }, (_, index) => ["eu", `${index}`, `name ${index}`, "10"]);

/** @param {pg.PoolClient} client @returns {Promise<void>} */
async function checkTypes(client) {
  const values = ["eu", "1", true, -7, "12345.678", 0.1, "tab\t'é'\\", Buffer.from([0, 255]), "0b7e6c1e-5f0a-4c55-9a53-3f1f0c6d2a11",
    new Date(2024, 1, 29), new Date("2024-02-29T01:02:03.456Z"), null, { a: [1] }, [1, null, 3], "Ada"];
  const text = `INSERT INTO samples VALUES (${values.map((_, index) => `$${index + 1}`)}) RETURNING *`;
  assert.deepEqual((await client.query({ text, values, rowMode: "array" })).rows, [values]);
  const binary = { text: "SELECT flag, label = $1 AS equal FROM samples WHERE home = 'eu'", values: [values[6]], binary: true };
  assert.deepEqual((await client.query(binary)).rows, [{ flag: true, equal: true }]);
}

/** @param {pg.PoolClient} client @returns {Promise<void>} */
async function checkBatchesAndSavepoints(client) {
  await client.query("BEGIN");
  for (const values of accountRows.slice(0, 20)) {
    await client.query({ name: "insert", text: "INSERT INTO accounts VALUES ($1, $2, $3, $4)", values });
  }
  await client.query("INSERT INTO accounts SELECT 'eu', id, name, 10 FROM unnest($1::bigint[], $2::text[]) AS batch (id, name)",
    [1, 2].map((column) => accountRows.slice(20).map((row) => row[column])));
  await client.query("SAVEPOINT s");
  await assert.rejects(client.query("UPDATE accounts SET balance = -1 WHERE home = 'eu' AND id = 1"), { code: "23514", constraint: "accounts_balance_check" });
  await assert.rejects(client.query("SELECT 1"), { code: "25P02" });
  await client.query("ROLLBACK TO s; COMMIT");
}

/** @param {pg.PoolClient} client @returns {Promise<void>} */
async function checkCursor(client) {
  const cursor = client.query(new Cursor("SELECT * FROM accounts WHERE home = $1 ORDER BY id", ["eu"], { rowMode: "array" }));
  assert.deepEqual([...await cursor.read(100), ...await cursor.read(100), ...await cursor.read(100)], accountRows);
  await cursor.close();
}

/** @param {pg.PoolClient} client @returns {Promise<void>} */
async function checkCopy(client) {
  await pipeline(Readable.from(["us,1", ",,5\n"]), client.query(copyStreams.from("COPY accounts FROM STDIN CSV")));
  assert.equal(await readText(client.query(copyStreams.to("COPY (SELECT * FROM accounts WHERE home = 'us') TO STDOUT"))), "us\t1\t\\N\t5\n");
}

/** @param {pg.PoolClient} client @returns {Promise<void>} */
async function checkTimeoutAndReset(client) {
  await client.query("SET statement_timeout = 100");
  await assert.rejects(client.query("SELECT pg_sleep(3600)"), { code: "57014" });
  await client.query("DISCARD ALL");
  assert.deepEqual((await client.query("SHOW statement_timeout")).rows, [{ statement_timeout: "2min" }]);
}

const pool = new pg.Pool({ max: 1 });
for (const check of [checkTypes, checkBatchesAndSavepoints, checkCursor, checkCopy, checkTimeoutAndReset]) {
  const client = await pool.connect();
  await check(client);
  client.release();
}
await pool.end();
