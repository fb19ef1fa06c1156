ActiveRecord::Schema.define(version: 2) do
  enable_extension "pgcrypto"
  enable_extension "plpgsql"
  create_table "customers", comment: "Buyers", force: :cascade do |t|
    t.string "email", null: false, comment: "Login"
    t.inet "address"
    t.time "call_time"
    t.jsonb "profile", default: {}
    t.string "labels", default: [], array: true
    t.datetime "created_at", precision: 6, null: false
    t.datetime "updated_at", precision: 6, null: false
    t.index "lower((email)::text)", name: "customers_lower_email", unique: true
  end
  create_table "orders", id: :uuid, default: -> { "gen_random_uuid()" }, force: :cascade do |t|
    t.bigint "customer_id"
    t.decimal "total", precision: 12, scale: 2
    t.interval "delay"
    t.boolean "is_open", default: false, null: false
    t.integer "lock_version", default: 0, null: false
    t.index ["customer_id"], name: "index_orders_on_customer_id"
    t.index ["customer_id"], name: "one_open_order", unique: true, where: "is_open"
    t.index ["total"], name: "index_orders_on_total", order: :desc
  end
  add_foreign_key "orders", "customers", on_delete: :nullify
end
