exports.up = (knex) => knex.schema
  .createTable("customers", (table) => {
    table.increments();
    table.string("email", 80).notNullable().unique().comment("Login");
    table.jsonb("profile");
    table.timestamps(true, true);
  })
  .createTable("orders", (table) => {
    table.uuid("id").primary().defaultTo(knex.fn.uuid());
    table.integer("customer_id").references("customers.id").onDelete("SET NULL").index();
    table.enu("state", ["open", "paid"]).defaultTo("open");
    table.integer("total");
  });

exports.down = (knex) => knex.schema.dropTable("orders").dropTable("customers");
