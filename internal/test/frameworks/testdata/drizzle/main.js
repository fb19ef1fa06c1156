const assert = require("node:assert/strict");
const { execFileSync } = require("node:child_process");
const { readFileSync } = require("node:fs");
const { eq, ilike, isNull, sql, sum } = require("drizzle-orm");
const { drizzle } = require("drizzle-orm/node-postgres");
const { migrate } = require("drizzle-orm/node-postgres/migrator");

const runKit = (command) => execFileSync("../node_modules/.bin/drizzle-kit", [command], { encoding: "utf8" });

async function main() {
  const { $client: client } = drizzle(process.env.DATABASE_URL);
  for (const revision of ["1", "2"]) {
    process.env.REVISION = revision;
    runKit("generate");
    await migrate(drizzle({ client }), { migrationsFolder: "migrations" });
    await client.query("INSERT INTO orders (total, state) VALUES (2, 'paid')");
  }
  assert.match(runKit("push"), /No changes detected/);
  runKit("pull");
  assert.match(readFileSync("migrations/schema.ts", "utf8"), /\['open', 'held', 'paid'\][^]*onDelete\("set null"\)/);

  const schema = require("./schema.js"), { customers, orders } = schema, database = drizzle({ client, schema });
  const [customer] = await database.insert(customers).values({ email: "joão@example.com" }).returning();
  await database.transaction(async (transaction) => {
    await transaction.insert(orders).values([{ customerId: customer.id, total: "1.5" }, { customerId: customer.id, total: "3", state: "held" }]);
    await transaction.update(orders).set({ total: sql`${orders.total} + 1` }).where(eq(orders.state, "open"));
  });
  await database.insert(customers).values({ email: customer.email }).onConflictDoUpdate({ target: customers.email, set: { profile: { tier: 2 } } });
  const found = await database.query.customers.findFirst({ where: ilike(customers.email, "JOÃO%"), with: { orders: { orderBy: orders.total, with: { customer: true } } } });
  assert.deepEqual(found.orders.map((order) => [order.state, Number(order.total), order.customer.profile.tier]), [["open", 2.5, 2], ["held", 3, 2]]);
  const totals = await database.select({ state: orders.state, sum: sum(orders.total) }).from(orders).groupBy(orders.state).orderBy(orders.state);
  assert.deepEqual(totals.map(Object.values), [["open", "2.50"], ["held", "3.00"], ["paid", "4.00"]]);
  await database.delete(customers);
  assert.equal(await database.$count(orders, isNull(orders.customerId)), 4);
  await client.end();
}

main();
