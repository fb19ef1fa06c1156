class CreateShop < ActiveRecord::Migration[6.1]
  def change
    enable_extension "pgcrypto"
    create_table :customers, comment: "Buyers" do |t|
      t.string :email, null: false, comment: "Login"
      t.inet :address
      t.time :call_time
      t.jsonb :profile, default: {}
      t.string :labels, array: true, default: []
      t.timestamps
      t.index "lower((email)::text)", unique: true, name: "customers_lower_email"
    end
    create_table :orders, id: :uuid do |t|
      t.references :customer, foreign_key: { on_delete: :nullify }
      t.integer :total
      t.interval :delay
      t.boolean :is_open, default: false, null: false
    end
  end
end
