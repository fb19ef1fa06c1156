require "active_record"
require "active_record/fixtures"
require "active_support/all"
require "minitest"

extend Minitest::Assertions
singleton_class.attr_accessor :assertions
self.assertions = 0

class Customer < ActiveRecord::Base
  has_many :orders
  validates :email, uniqueness: { case_sensitive: false }
end

class Order < ActiveRecord::Base
  belongs_to :customer, optional: true
end

def dump_schema
  ActiveRecord::SchemaDumper.dump(ActiveRecord::Base.connection, StringIO.new).string.lines.grep_v(/^\s*(#|$)/).join
end

ActiveRecord::Base.establish_connection(adapter: "postgresql", database: ENV.fetch("PGDATABASE"))
ActiveRecord::Migration.verbose = false
migrations = ActiveRecord::Base.connection.migration_context
migrations.migrate(1)
ActiveRecord::Base.connection.execute("INSERT INTO orders (total) VALUES (2)")
2.times { migrations.migrate }
assert_equal File.read("db/schema.rb"), dump_schema

customer = Customer.create!(email: "joão@example.com", address: "10.0.0.1", call_time: "09:30", profile: { tier: 2 }, labels: ["a"])
order = customer.orders.create!(total: 1.5, delay: 1.month + 90.minutes, is_open: true)
refute Customer.new(email: "JOÃO@example.com").valid?
assert_equal 1.month + 90.minutes, order.reload.delay
assert_equal [IPAddr.new("10.0.0.1"), 9], [customer.reload.address, customer.call_time.hour]
assert_equal [customer], Customer.where("profile @> ? AND ? = ANY (labels)", { tier: 2 }.to_json, "a").eager_load(:orders).limit(5).to_a
assert_equal({ false => 2, true => 1.5 }, Order.group(:is_open).sum(:total))
assert_equal customer, Customer.find_or_create_by!(email: customer.email)
order.with_lock { order.update!(total: 4) }
Array.new(4) { Thread.new { 25.times { Order.find(order.id).then { |copy| copy.with_lock { copy.update!(total: copy.total + 1) } } } } }.each(&:join)
assert_equal 104, order.reload.total
Order.transaction do
  assert_raises(ActiveRecord::RecordNotUnique) { Order.transaction(requires_new: true) { Order.create!(customer_id: customer.id, is_open: true) } }
  Order.upsert_all([{ customer_id: customer.id, is_open: true, total: 5 }], unique_by: :one_open_order)
end
assert_equal [2, 5], Order.find_each(batch_size: 1).map(&:total).sort
customer.destroy!
assert_nil order.reload.customer_id

2.times do
  ActiveRecord::FixtureSet.reset_cache
  ActiveRecord::FixtureSet.create_fixtures("fixtures", %w[orders customers])
end
assert_equal [9], Customer.joins(:orders).pluck(:total)

load "db/schema.rb"
assert_equal File.read("db/schema.rb"), dump_schema
migrations.migrate(0)
assert_equal %w[ar_internal_metadata schema_migrations], ActiveRecord::Base.connection.tables.sort
