"""Uses SQLAlchemy's ORM as an application does. The PG* environment variables name the gateway."""

import datetime

import sqlalchemy as sa
from samples import ACCOUNT_ROWS, assert_equal, expect_error
from sqlalchemy import orm
from sqlalchemy.dialects import postgresql

engine: sa.engine.Engine = sa.create_engine("postgresql+psycopg2://", future=True, pool_pre_ping=True)
Base: type = orm.declarative_base()


class Author(Base):
    __tablename__ = "authors"
    __allow_unmapped__ = True
    id: int = sa.Column(sa.Integer, primary_key=True)
    handle: str = sa.Column(sa.String(20), nullable=False, unique=True)
    created_at: datetime.datetime = sa.Column(sa.DateTime(timezone=True), server_default=sa.func.now())
    books: list["Book"] = orm.relationship("Book", cascade="all, delete-orphan", order_by="Book.id")


class Book(Base):
    __tablename__ = "books"
    __allow_unmapped__ = True
    id: int = sa.Column(sa.BigInteger, sa.Identity(), primary_key=True)
    author_id: int = sa.Column(sa.ForeignKey("authors.id"), nullable=False, index=True)
    details: dict[str, int] = sa.Column(postgresql.JSONB)


def check_crud() -> None:
    with orm.Session(engine) as session, session.begin():
        session.add_all([Author(handle=handle, books=[Book(details={"pages": pages}) for pages in (1, 2)]) for handle in "ab"])
        with expect_error(sa.exc.IntegrityError), session.begin_nested():
            session.add(Author(handle="a"))
    with orm.Session(engine) as session, session.begin():
        first, second = session.scalars(sa.select(Author).options(orm.joinedload(Author.books)).order_by(Author.handle).limit(2)).unique()
        assert first.created_at is not None
        first.books[0].details = {"pages": 9}
        session.delete(second)
    with orm.Session(engine) as session:
        assert_equal([9, 2], session.scalars(sa.select(Book.details["pages"].as_integer()).order_by(Book.id)).all())


def check_reflection() -> None:
    inspector = sa.inspect(engine)
    assert_equal([("id", "INTEGER"), ("handle", "VARCHAR(20)"), ("created_at", "TIMESTAMP")],
                 [(column["name"], str(column["type"])) for column in inspector.get_columns("authors")])
    assert_equal([["handle"]], [each["column_names"] for each in inspector.get_unique_constraints("authors")])
    assert_equal(["authors"], [each["referred_table"] for each in inspector.get_foreign_keys("books")])
    assert_equal(["ix_books_author_id"], [each["name"] for each in inspector.get_indexes("books")])


def check_reflected_table() -> None:
    accounts = sa.Table("accounts", sa.MetaData(), autoload_with=engine)
    rows = [dict(zip(accounts.columns.keys(), row)) for row in ACCOUNT_ROWS]
    with engine.begin() as connection:
        connection.execute(accounts.insert(), rows)
        upsert = postgresql.insert(accounts).values([{**rows[0], "home": "us", "id": 1, "name": None, "balance": 5}, rows[0]])
        connection.execute(upsert.on_conflict_do_update(index_elements=accounts.primary_key, set_={"name": upsert.excluded.name}))
    with engine.connect() as connection:
        result = connection.execution_options(stream_results=True).execute(accounts.select().where(accounts.c.home == "eu").order_by(accounts.c.id))
        assert_equal(ACCOUNT_ROWS, [tuple(row) for row in result])


Base.metadata.create_all(engine)
for check in check_crud, check_reflection, check_reflected_table:
    check()
Base.metadata.drop_all(engine)
assert not sa.inspect(engine).has_table("authors")
