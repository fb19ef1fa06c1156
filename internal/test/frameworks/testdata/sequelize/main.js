const assert = require("node:assert/strict");
const { Sequelize, DataTypes, Op, UniqueConstraintError } = require("sequelize");

const { PGHOST: host, PGPORT: port, PGUSER: username, PGDATABASE: database } = process.env;
const sequelize = new Sequelize({ dialect: "postgres", host, port, username, database, logging: false });
const Customer = sequelize.define("customer", {
  email: { type: DataTypes.STRING(80), allowNull: false, unique: true },
  profile: { type: DataTypes.JSONB, comment: "Preferences" },
  callTime: DataTypes.TIME,
});
const Order = sequelize.define("order", {
  state: { type: DataTypes.ENUM("open", "paid"), defaultValue: "open" },
  total: DataTypes.DECIMAL(12, 2),
}, { paranoid: true, indexes: [{ name: "one_open_order", unique: true, fields: ["customerId"], where: { state: "open" } }] });
const Tag = sequelize.define("tag", { name: DataTypes.TEXT });
Customer.hasMany(Order);
Order.belongsToMany(Tag, { through: "order_tags" });

async function main() {
  await sequelize.sync();
  await Order.create({ total: 2 });
  await sequelize.sync({ alter: true });
  const schema = sequelize.getQueryInterface();
  await schema.addColumn("orders", "note", { type: DataTypes.TEXT, allowNull: false, defaultValue: "" });
  await schema.changeColumn("orders", "total", DataTypes.DECIMAL(14, 2));
  const columns = await schema.describeTable("orders");
  assert.deepEqual([columns.id.primaryKey, columns.state.special, columns.state.defaultValue], [true, ["open", "paid"], "open"]);
  assert.equal((await schema.describeTable("customers")).profile.comment, "Preferences");
  assert.deepEqual((await schema.showIndex("orders")).map((index) => index.name), ["one_open_order", "orders_pkey"]);
  assert.deepEqual((await schema.getForeignKeyReferencesForTable("orders")).map((key) => key.referencedTableName), ["customers"]);

  const [customer, isCreated] = await Customer.findCreateFind({ where: { email: "joão@example.com" }, defaults: { profile: { tier: 2 }, callTime: "09:30" } });
  assert.ok(isCreated);
  const options = { where: { email: "o'neil@example.com" }, defaults: { profile: { note: "$1 RETURNING * INTO response; --" } } };
  const [created, isNew] = await Customer.findOrCreate(options);
  const [found, isNewAgain] = await Customer.findOrCreate(options);
  assert.deepEqual([isNew, isNewAgain, found.id, created.profile], [true, false, created.id, options.defaults.profile]);
  await sequelize.transaction(async (transaction) => {
    // The violation is caught in the server, so the transaction continues.
    const duplicate = Customer.findOrCreate({ where: { callTime: "10:00" }, defaults: { email: created.email }, transaction });
    await assert.rejects(duplicate, (error) => error instanceof UniqueConstraintError && error.fields.email === created.email);
    await created.destroy({ transaction });
  });
  assert.equal(await Customer.count(), 1);
  const order = await sequelize.transaction((transaction) => customer.createOrder({ total: 1.5 }, { transaction }));
  await order.createTag({ name: "gift" });
  await assert.rejects(customer.createOrder({}), UniqueConstraintError);
  await order.increment("total");
  await Customer.upsert({ email: customer.email, profile: { tier: 3 } });
  const page = await Customer.findAndCountAll({
    where: { email: { [Op.iLike]: "JOÃO%" }, "profile.tier": { [Op.gt]: 2 } }, include: { model: Order, include: Tag }, limit: 5, distinct: true,
  });
  assert.deepEqual([page.count, page.rows[0].callTime, page.rows[0].orders[0].total, page.rows[0].orders[0].tags[0].name], [1, "09:30:00", "2.50", "gift"]);
  await Customer.update({ id: 50 }, { where: { id: customer.id } });
  assert.equal((await order.reload()).customerId, 50);
  await Customer.destroy({ where: {} });
  assert.equal((await order.reload()).customerId, null);
  await order.destroy();
  assert.equal(await Order.sum("total"), 2);
  await sequelize.sync({ force: true });
  assert.equal(await Order.count(), 0);
}

main().finally(() => sequelize.close());
