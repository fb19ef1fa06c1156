class ReviseOrders < ActiveRecord::Migration[6.1]
  def change
    up_only { change_column :orders, :total, :decimal, precision: 12, scale: 2 }
    add_column :orders, :lock_version, :integer, default: 0, null: false
    add_index :orders, :customer_id, unique: true, where: "is_open", name: "one_open_order"
    add_index :orders, :total, order: :desc
  end
end
