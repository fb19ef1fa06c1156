const assert = require("node:assert/strict");
const knex = require("knex")({ client: "pg", connection: process.env.DATABASE_URL });

async function main() {
  await knex.migrate.up();
  await knex("orders").insert({ total: 2, state: "paid" });
  await knex.migrate.latest();
  assert.deepEqual((await knex.migrate.latest())[1], []);
  assert.deepEqual(await knex("orders").columnInfo("total"), { type: "numeric", maxLength: null, nullable: false, defaultValue: null });
  assert.ok(await knex.schema.hasColumn("customers", "created_at"));

  const [{ id }] = await knex("customers").insert({ email: "joão@example.com" }, ["id"]);
  await knex("customers").insert({ email: "joão@example.com", profile: { tier: { level: 2 }, labels: ["a", "b"] } }).onConflict("email").merge();
  await knex.transaction(async (transaction) => {
    await transaction("customers").where({ id }).forUpdate();
    await transaction("orders").insert({ customer_id: id, total: 1.5 });
    await assert.rejects(transaction.transaction((nested) => nested("orders").insert({ customer_id: id, total: 1 })), { code: "23505" });
  });
  assert.deepEqual(await knex("open_orders").join("customers", "id", "customer_id").whereILike("email", "JOÃO%").pluck("total"), ["1.50"]);
  assert.deepEqual(await knex("customers").jsonExtract("profile", "$.labels[1]", "label").whereJsonPath("profile", "$.tier.level", ">", 1), [{ label: "b" }]);
  await knex("customers").update({ profile: knex.jsonRemove("profile", "$.labels") });
  await knex("customers").update({ profile: knex.jsonInsert("profile", "$.age", "30") });
  assert.deepEqual(await knex("customers").whereJsonSupersetOf("profile", { age: 30 }).pluck("profile"), [{ age: 30, tier: { level: 2 } }]);
  await knex("customers").delete();
  assert.deepEqual(await knex.with("detached", knex("orders").whereNull("customer_id")).from("detached").sum("total"), [{ sum: "3.50" }]);
  await knex.migrate.rollback({}, true);
  assert.equal(await knex.schema.hasTable("orders"), false);
}

main().finally(() => knex.destroy());
