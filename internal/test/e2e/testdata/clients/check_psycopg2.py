"""Uses psycopg 2 as an application does. The PG* environment variables name the gateway."""

import io
import threading

import psycopg2
import psycopg2.extras
import psycopg2.pool
from psycopg2 import errors
from samples import ACCOUNT_ROWS, SAMPLE_ROW, assert_equal, expect_error

psycopg2.extras.register_uuid()
pool = psycopg2.pool.SimpleConnectionPool(1, 2, "")
connection: psycopg2.extensions.connection = pool.getconn()


def query_row(text: str, *parameters: object) -> tuple[object, ...]:
    with connection.cursor() as cursor:
        cursor.execute(text, parameters)
        return tuple(bytes(each) if isinstance(each, memoryview) else each for each in cursor.fetchone())


def check_types() -> None:
    with connection:
        assert_equal(SAMPLE_ROW, query_row(f"INSERT INTO samples VALUES ({', '.join(['%s'] * len(SAMPLE_ROW))}) RETURNING *", *SAMPLE_ROW))
        assert_equal(({"a": [1]},), query_row("UPDATE samples SET document = %s WHERE home = 'eu' RETURNING document", psycopg2.extras.Json({"a": [1]})))


def check_batches_and_savepoints() -> None:
    with connection, connection.cursor() as cursor:
        psycopg2.extras.execute_values(cursor, "INSERT INTO accounts VALUES %s", ACCOUNT_ROWS[:200])
        psycopg2.extras.execute_batch(cursor, "INSERT INTO accounts VALUES (%s, %s, %s, %s)", ACCOUNT_ROWS[200:])
        cursor.execute("SAVEPOINT s")
        with expect_error(errors.CheckViolation):
            cursor.execute("UPDATE accounts SET balance = -1 WHERE home = 'eu' AND id = 1")
        with expect_error(errors.InFailedSqlTransaction):
            cursor.execute("SELECT 1")
        cursor.execute("ROLLBACK TO s")


def check_server_cursor() -> None:
    with connection, connection.cursor("accounts") as cursor:
        cursor.itersize = 100
        cursor.execute("SELECT * FROM accounts WHERE home = %s ORDER BY id", ["eu"])
        assert_equal(ACCOUNT_ROWS, list(cursor))


def check_copy() -> None:
    with connection, connection.cursor() as cursor:
        cursor.copy_from(io.StringIO("us\t1\t\\N\t5\n"), "accounts")
        output = io.StringIO()
        cursor.copy_expert("COPY (SELECT * FROM accounts WHERE home = 'us') TO STDOUT CSV", output)
        assert_equal("us,1,,5\n", output.getvalue())


def check_cancel() -> None:
    is_done = threading.Event()

    def repeat_cancel() -> None:
        while not is_done.wait(0.1):
            connection.cancel()

    canceler = threading.Thread(target=repeat_cancel, daemon=True)
    assert_equal((1,), query_row("SELECT 1"))
    canceler.start()
    with expect_error(errors.QueryCanceled):
        query_row("SELECT pg_sleep(3600)")
    is_done.set()
    canceler.join()
    connection.rollback()


def check_reset() -> None:
    with connection, connection.cursor() as cursor:
        cursor.execute("SET TIME ZONE 'Asia/Tokyo'")
    connection.reset()
    connection.set_session(isolation_level="REPEATABLE READ", readonly=True)
    assert_equal(("UTC",), query_row("SHOW TimeZone"))
    with expect_error(errors.ReadOnlySqlTransaction):
        query_row("DELETE FROM accounts")
    pool.putconn(connection)


for check in check_types, check_batches_and_savepoints, check_server_cursor, check_copy, check_cancel, check_reset:
    check()
