exports.up = (knex) => knex.schema
  .alterTable("orders", (table) => {
    table.decimal("total", 12, 2).notNullable().alter();
    table.unique("customer_id", { indexName: "one_open_order", predicate: knex.whereRaw("state = 'open'") });
  })
  .createView("open_orders", (view) => view.as(knex("orders").select("customer_id", "total").where("state", "open")));

exports.down = (knex) => knex.schema.dropView("open_orders");
