const assert = require("node:assert/strict");
const { DataSource, EntitySchema, ILike } = require("typeorm");

function createDataSource(isRevised) {
  const customer = new EntitySchema({
    name: "customer",
    columns: {
      id: { type: "uuid", primary: true, generated: "uuid" },
      email: { type: "varchar", length: 80, unique: true, comment: "Login" },
      profile: { type: "jsonb", default: {} },
      address: { type: "inet", nullable: true },
      createdAt: { type: "timestamptz", createDate: true },
    },
    relations: { orders: { type: "one-to-many", target: "order", inverseSide: "customer", cascade: ["insert"] } },
  });
  const order = new EntitySchema({
    name: "order",
    columns: {
      id: { type: "int", primary: true, generated: true },
      state: { type: "enum", enum: isRevised ? ["open", "paid", "closed"] : ["open", "paid"], default: "open" },
      total: { type: "numeric", precision: isRevised ? 14 : 12, scale: 2, default: 0 },
      version: { type: "int", version: true },
      ...(isRevised && { note: { type: "text", default: "" } }),
    },
    relations: { customer: { type: "many-to-one", target: "customer", onDelete: "SET NULL" } },
    indices: [{ columns: ["total"], where: "total > 0" }],
    checks: [{ expression: "total >= 0" }],
  });
  return new DataSource({ type: "postgres", entities: [customer, order] }).initialize();
}

async function runQueries(source) {
  const customers = source.getRepository("customer"), orders = source.getRepository("order");
  const customer = await customers.save({ email: "joão@example.com", address: "10.0.0.1", orders: [{ total: 1.5 }, { total: 3, state: "closed" }] });
  await customers.upsert({ email: customer.email, profile: { tier: 2 } }, ["email"]);
  const [page, count] = await customers.findAndCount({ where: { email: ILike("JOÃO%") }, relations: { orders: true }, take: 5 });
  assert.deepEqual([count, page[0].id, page[0].profile, page[0].address, page[0].orders.length], [1, customer.id, { tier: 2 }, "10.0.0.1", 2]);
  await source.transaction((manager) => manager.increment("order", { state: "open" }, "total", 1));
  const totals = await orders.createQueryBuilder("o").select("o.state", "state").addSelect("sum(o.total)", "sum").groupBy("o.state").orderBy("o.state").getRawMany();
  assert.deepEqual(totals.map(Object.values), [["open", "2.50"], ["paid", "4.00"], ["closed", "3.00"]]);
  await customers.delete(customer.id);
  assert.equal(await orders.createQueryBuilder("o").where("o.customerId IS NULL").getCount(), 4);
  await source.dropDatabase();
  assert.equal(await source.createQueryRunner().hasTable("order"), false);
}

async function main() {
  for (const isRevised of [false, true]) {
    const source = await createDataSource(isRevised);
    await source.synchronize();
    assert.deepEqual((await source.driver.createSchemaBuilder().log()).upQueries, []);
    await source.getRepository("order").save({ total: 2, state: "paid" });
    if (isRevised) await runQueries(source);
    await source.destroy();
  }
}

main();
