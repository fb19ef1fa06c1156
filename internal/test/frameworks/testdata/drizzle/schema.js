const { relations, sql } = require("drizzle-orm");
const pg = require("drizzle-orm/pg-core");

const isRevised = process.env.REVISION === "2";
const state = pg.pgEnum("order_state", isRevised ? ["open", "held", "paid"] : ["open", "paid"]);
const customers = pg.pgTable("customers", {
  id: pg.serial().primaryKey(),
  email: pg.varchar({ length: 80 }).notNull().unique(),
  profile: pg.jsonb().default({}),
  createdAt: pg.timestamp({ withTimezone: true }).defaultNow(),
});
const orders = pg.pgTable("orders", {
  id: pg.integer().primaryKey().generatedAlwaysAsIdentity(),
  customerId: pg.integer().references(() => customers.id, { onDelete: "set null" }),
  state: state().notNull().default("open"),
  total: pg.numeric({ precision: isRevised ? 14 : 12, scale: 2 }),
  ...(isRevised && { note: pg.text().notNull().default("none") }),
}, (table) => [pg.index("orders_total").on(table.customerId, table.total.desc()), pg.check("positive_total", sql`${table.total} >= 0`)]);

module.exports = {
  state, customers, orders,
  customerRelations: relations(customers, ({ many }) => ({ orders: many(orders) })),
  orderRelations: relations(orders, ({ one }) => ({ customer: one(customers, { fields: [orders.customerId], references: [customers.id] }) })),
};
