import datetime
from decimal import Decimal
from unittest import TestCase

import sqlalchemy as sa
from alembic.autogenerate import compare_metadata, produce_migrations, render_python_code
from alembic.migration import MigrationContext
from alembic.operations import Operations
from sqlalchemy import orm
from sqlalchemy.dialects import postgresql

test = TestCase()
engine = sa.create_engine("postgresql+psycopg://")


def define_models(is_revised):
    class Base(orm.DeclarativeBase):
        pass

    class Customer(Base):
        __tablename__ = "customers"
        id = sa.Column(sa.Integer, primary_key=True)
        email = sa.Column(sa.String(80), nullable=False, unique=True, comment="Login")
        address = sa.Column(postgresql.INET)
        call_time = sa.Column(sa.Time)
        profile = sa.Column(postgresql.JSONB, server_default="{}")
        settings = sa.Column(sa.JSON)
        created_at = sa.Column(sa.DateTime(timezone=True), server_default=sa.func.now())
        orders = orm.relationship("Order", passive_deletes="all")
        __table_args__ = (sa.Index("customers_lower_email", sa.func.lower(email), unique=True), {"comment": "Buyers"})

    class Order(Base):
        __tablename__ = "orders"
        id = sa.Column(sa.BigInteger, sa.Identity(start=10), primary_key=True)
        customer_id = sa.Column(sa.ForeignKey("customers.id", ondelete="SET NULL"), index=True)
        state = sa.Column(sa.Enum("open", "paid", "closed", name="order_state"), nullable=False, server_default="open")
        total = sa.Column(sa.Numeric(12, 2) if is_revised else sa.Integer)
        if is_revised:
            note = sa.Column(sa.Text, nullable=False, server_default="")
        __table_args__ = (
            sa.Index("one_open_order", customer_id, unique=True, postgresql_where=sa.text("state = 'open'")),
            sa.CheckConstraint("total >= 0", name="positive_total"),
        )

    return Base.metadata, Customer, Order


for is_revised in (False, True):
    metadata, Customer, Order = define_models(is_revised)
    with engine.begin() as connection:
        context = MigrationContext.configure(connection)
        code = render_python_code(produce_migrations(context, metadata).upgrade_ops, migration_context=context)
        exec("if True:\n    " + code, {"op": Operations(context), "sa": sa, "postgresql": postgresql, "Text": sa.Text})
    with engine.begin() as connection:
        test.assertEqual(compare_metadata(MigrationContext.configure(connection, opts={"compare_server_default": True}), metadata), [])
        connection.execute(sa.insert(Order).values(total=2, state="closed"))

reflected = sa.Table("orders", sa.MetaData(), autoload_with=engine)
test.assertEqual(reflected.c.state.type.enums, ["open", "paid", "closed"])
test.assertEqual(reflected.c.id.identity.start, 10)

with orm.Session(engine) as session:
    customer = Customer(email="j@example.com", address="10.0.0.1", call_time=datetime.time(9), profile={"tier": 2}, settings={"theme": "dark"})
    customer.orders = [Order(total=Decimal("1.5")), Order(total=3, state="paid")]
    session.add(customer)
    session.commit()
    for condition in [
        Customer.profile["tier"].as_integer() == 2, Customer.settings["theme"].as_string() == "dark", Customer.email.ilike("J@%"),
        Customer.orders.any(Order.state == "paid"), Customer.call_time < datetime.time(10),
    ]:
        test.assertIs(session.scalars(sa.select(Customer).where(condition).options(orm.selectinload(Customer.orders))).one(), customer)
    totals = session.execute(sa.select(Order.state, sa.func.sum(Order.total)).group_by(Order.state).order_by(Order.state)).all()
    test.assertEqual([(state, str(total)) for state, total in totals], [("open", "1.50"), ("paid", "3.00"), ("closed", "4.00")])
    upsert = postgresql.insert(Customer).values(email="j@example.com").on_conflict_do_update(index_elements=["email"], set_={"profile": {}})
    test.assertEqual(session.scalar(upsert.returning(Customer.id)), customer.id)
    with test.assertRaises(sa.exc.IntegrityError), session.begin_nested():
        session.add(Order(customer_id=customer.id))
    session.delete(customer)
    session.commit()
    test.assertEqual(session.scalars(sa.select(Order.customer_id)).all(), [None] * 4)

metadata.drop_all(engine)
test.assertEqual(sa.inspect(engine).get_table_names() + sa.inspect(engine).get_enums(), [])
